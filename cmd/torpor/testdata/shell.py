"""A guest that runs the body of each POST in a shell. A GET counts, in memory only."""

import subprocess
from http.server import BaseHTTPRequestHandler, HTTPServer

count = 0


class Shell(BaseHTTPRequestHandler):
    def do_GET(self):
        global count
        count += 1
        self.answer(str(count).encode())

    def do_POST(self):
        script = self.rfile.read(int(self.headers["Content-Length"]))
        self.answer(subprocess.run(["bash", "-c", script], stdout=subprocess.PIPE, stderr=subprocess.STDOUT).stdout)

    def answer(self, body):
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


HTTPServer(("", 8080), Shell).serve_forever()
