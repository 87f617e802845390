"""Polls twice a second, and answers a POST with its monotonic clock."""
import http.server
import time


class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        body = b"%d" % time.monotonic_ns()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


http.server.HTTPServer(("", 8080), Handler).serve_forever()
