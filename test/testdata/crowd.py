"""A server with Python's usual backlog of 5. /meet/N answers once N such requests are open, and /nap after a second."""
import http.server
import threading
import time

barriers = {}


class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        if self.path.startswith("/meet/"):
            count = int(self.path.split("/")[2])
            barriers.setdefault(count, threading.Barrier(count)).wait()
        elif self.path == "/nap":
            time.sleep(1)
        body = self.headers["Torpor-Seq"].encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_POST

    def log_message(self, *args):
        pass


http.server.ThreadingHTTPServer(("", 8080), Handler).serve_forever()
