"""The guest of deployed.py. Each path takes one number."""
import http.server
import os
import time


class Handler(http.server.BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def do_GET(self):
        _, what, n = self.path.split("/")
        if what == "fill":
            with open("/fill", "ab") as f:
                f.write(os.urandom(int(n) << 20))
        self.send_response(200)
        if what == "timers":
            self.send_header("Torpor-Timer", ", ".join(f"t{i}=1h" for i in range(int(n))))
        self.send_header("Content-Length", "2")
        self.end_headers()
        self.wfile.write(b"o")
        if what == "break":
            time.sleep(int(n) / 1000)
        else:
            self.wfile.write(b"k")


http.server.ThreadingHTTPServer(("", 8080), Handler).serve_forever()
