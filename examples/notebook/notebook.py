"""A tiny guest: an ordinary HTTP server that knows nothing of Torpor.

It keeps a count and 4 MiB of random bytes in memory only, and its notes in a file.
POST adds a note. Every answer says what the process has in memory and on disk.
"""

import hashlib
import os
from http.server import BaseHTTPRequestHandler, HTTPServer

memory = os.urandom(4 << 20)
count = 0
notes = open("/tmp/notes", "a+")


class Notebook(BaseHTTPRequestHandler):
    def do_POST(self):
        global count
        count += 1
        notes.write(self.rfile.read(int(self.headers["Content-Length"])).decode() + "\n")
        self.do_GET()

    def do_GET(self):
        notes.seek(0)
        written = ",".join(notes.read().split())
        digest = hashlib.sha256(memory).hexdigest()
        body = f"count={count} memory={digest[:8]} notes={written}\n".encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


HTTPServer(("", 8080), Notebook).serve_forever()
