"""A guest with a thread for each connection, whose slow handler outlasts its connection.

    /slow    syncs, and works until /finish; a timer's first call does too      /arm    sets that timer
    /watch   streams a byte once that work has begun        /finish  is for port 8081
    /        lists what the slow handler has done
"""
import http.server
import os
import threading

notes = []
begun, finish, ended = threading.Event(), threading.Event(), threading.Event()


class Handler(http.server.BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def do_GET(self):
        if self.path in ("/slow", "/timers/job") and not notes:
            notes.append("begun")
            os.sync()
            begun.set()
            print("begun", flush=True)
            finish.wait()
            notes.append("ended")
            ended.set()
        if self.path == "/finish":
            finish.set()
            ended.wait()
        self.send_response(200)
        if self.path == "/arm":
            self.send_header("Torpor-Timer", "job=1s")
        if self.path == "/watch":
            self.send_header("Content-Type", "text/event-stream")
            self.end_headers()
            begun.wait()
            self.wfile.write(b"x")
            return finish.wait()
        body = " ".join(notes).encode()
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    do_POST = do_GET


threading.Thread(target=http.server.ThreadingHTTPServer(("", 8081), Handler).serve_forever).start()
http.server.ThreadingHTTPServer(("", 8080), Handler).serve_forever()
