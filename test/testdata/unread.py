"""A guest that leaves bytes unread until it gets /read. That answers with what each reader then made of them."""
import http.client
import http.server
import queue
import socket
import threading

may_read = threading.Event()
results = queue.Queue()


def read_later(read):
    may_read.wait()
    try:
        results.put(f"{len(read())} bytes")
    except (OSError, http.client.HTTPException) as error:
        results.put(type(error).__name__)


class Handler(http.server.BaseHTTPRequestHandler):
    def answer(self, body=b""):
        self.wfile.write(b"HTTP/1.0 202 Accepted\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))

    def do_POST(self):
        _, what, *rest = self.path.split("/")
        if what == "accept":
            self.answer()
            read_later(lambda: self.rfile.read(int(self.headers["Content-Length"])))
        elif what == "soon":
            self.answer()
            threading.Timer(1, may_read.set).start()
            read_later(lambda: self.rfile.read(int(self.headers["Content-Length"])))
        elif what == "upgrade":
            self.wfile.write(b"HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: count\r\n\r\n")
            read_later(self.rfile.read)
        elif what == "call":
            call = http.client.HTTPConnection("169.254.7.1", int(rest[0]))
            call.request("GET", "/" + rest[1])
            call.sock.recv(1, socket.MSG_PEEK)
            self.answer()
            read_later(lambda: call.getresponse().read())
        else:
            may_read.set()
            self.answer(results.get().encode())

    def log_message(self, *_):
        pass


narrow = http.server.ThreadingHTTPServer(("", 8081), Handler, bind_and_activate=False)
narrow.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
narrow.server_bind()
narrow.server_activate()
threading.Thread(target=narrow.serve_forever, daemon=True).start()
http.server.ThreadingHTTPServer(("", 8080), Handler).serve_forever()
