"""A server that counts its requests. After /doom?N it answers N more, and exits at the next, however it is saved meanwhile."""
import http.server
import math
import os

count = 0
answers_left = math.inf


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        global count, answers_left
        if answers_left == 0:
            os._exit(1)
        answers_left -= 1
        count += 1
        if self.path.startswith("/doom?"):
            answers_left = int(self.path.removeprefix("/doom?"))
        body = str(count).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


http.server.HTTPServer(("", 8080), Handler).serve_forever()
