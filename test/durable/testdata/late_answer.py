"""A guest that answers with a timer when nobody can read that.

    /late    answers once its connection has ended      /halves   writes half its header at once, and the rest then
    /parts   writes its header in two parts, once /go has come
    /        lists the requests that it has begun, and the calls of timers
"""
import http.server
import threading
import time

notes = []
go = threading.Event()


class Handler(http.server.BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def reply(self):
        body = " ".join(notes).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def do_POST(self):
        if self.headers["Torpor-Timer-Seq"] == self.server.seq:
            notes.append("called")
        self.reply()

    def do_GET(self):
        if self.path == "/go":
            go.set()
        if self.path in ("/", "/go"):
            return self.reply()
        if self.path == "/parts":
            notes.append("begun")
            go.wait()
            self.wfile.write(b"HTTP/1.0 200 OK\r\n")
            time.sleep(0.2)
            return self.wfile.write(b"Torpor-Timer: job=1h\r\nContent-Length: 0\r\n\r\n")
        self.server.seq = self.headers["Torpor-Seq"]
        header = b"HTTP/1.0 200 OK\r\nTorpor-Timer: job=1s\r\n\r\n"
        early = len(header) - 2 if self.path == "/halves" else 0
        self.wfile.write(header[:early])
        notes.append("begun")
        try:
            self.rfile.read()
        except OSError:
            pass
        try:
            self.wfile.write(header[early:])
        except OSError:
            pass


http.server.ThreadingHTTPServer(("", 8080), Handler).serve_forever()
