"""A guest that runs the Python in each request's body, and answers with what that leaves in `out`.

The code may also set `status`, `head` (more headers) and `after` (a function that is called once the answer is out).
`me` is the request's handler. `calls` lists the calls of timers.
"""

import importlib
import json
from http.server import BaseHTTPRequestHandler, HTTPServer

calls = []
out = status = head = after = None

# The code may use these modules without importing them.
for module in "hashlib", "mmap", "os", "subprocess", "sys", "threading", "time":
    globals()[module] = importlib.import_module(module)


class Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        code = self.rfile.read(int(self.headers.get("Content-Length", 0))).decode()
        globals().update(out=None, status=200, head={}, after=None, me=self)
        if self.path.startswith("/timers/"):
            calls.append([self.headers["Torpor-Timer"], int(self.headers["Torpor-Timer-Seq"])])
        else:
            exec(code, globals())
        body = json.dumps({"out": out}).encode()
        self.send_response(status)
        for name, value in {"Content-Length": len(body), **head}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)
        if after:
            after()

    def log_message(self, *_):
        pass


HTTPServer(("", 8080), Handler).serve_forever(3600)
