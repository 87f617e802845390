"""A guest that counts in the middle of its answer to /work, says so, and keeps that answer open. Any other path gives the count."""
import http.server
import time

count = 0


class Handler(http.server.BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def do_GET(self):
        global count
        self.send_response(200)
        self.end_headers()
        if self.path != "/work":
            self.wfile.write(b"%d" % count)
            return
        time.sleep(1)
        try:
            self.wfile.write(b"done")
        except OSError:  # A crash has taken it back to that sleep, and its client is gone.
            return
        count += 1
        self.wfile.write(b"!")
        time.sleep(600)


http.server.ThreadingHTTPServer(("", 8080), Handler).serve_forever()
