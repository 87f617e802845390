"""Serves one connection at a time, for as long as that stays open. It answers with the client's port and a count of its requests."""
import http.server
import time

count = 0


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self) -> None:
        global count
        if self.path != "/unread":
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
        count += 1
        body = b"%d %d" % (self.client_address[1], count)
        head = b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % len(body)
        if self.path == "/hang-up":
            self.close_connection = True
        elif self.path == "/chunks":
            self.wfile.write(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n")
            time.sleep(0.01)
            self.wfile.write(b"%x\r\n%s\r\n0\r\n\r\n" % (len(body), body))
        elif self.path == "/too-much":
            self.wfile.write(head + body + b"HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\n0 0")
        else:
            self.wfile.write(head + body)


http.server.HTTPServer(("", 8080), Handler).serve_forever()
