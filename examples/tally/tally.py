"""A guest that keeps a number in memory, for the Go and curl examples.

GET / says it, and POST /add adds 1. POST /later has a timer add 100 in a second. POST /crash does that.
"""

import os
from http.server import BaseHTTPRequestHandler, HTTPServer

total = 0


class Tally(BaseHTTPRequestHandler):
    def do_POST(self):
        global total
        if self.path == "/crash":
            os._exit(1)
        total += {"/add": 1, "/timers/bonus": 100}.get(self.path, 0)
        self.do_GET()

    def do_GET(self):
        body = str(total).encode()
        self.send_response(200)
        if self.path == "/later":
            self.send_header("Torpor-Timer", "bonus=1s")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


HTTPServer(("", 8080), Tally).serve_forever()
