"""A guest that answers in chunks, with the request's framing, body and trailer, and then sends a trailer of its own."""
import http.client
import http.server
import json
import time


class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        body, trailer = b"", {}
        if self.headers["Transfer-Encoding"] == "chunked":
            while size := int(self.rfile.readline(), 16):
                body += self.rfile.read(size + 2)[:-2]
            trailer = dict(http.client.parse_headers(self.rfile))
        else:
            body = self.rfile.read(int(self.headers["Content-Length"]))
        seen = [self.headers["Content-Length"], self.headers["Trailer"], len(body), trailer]
        out = json.dumps(seen, sort_keys=True).encode()
        self.wfile.write(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\nOutcome: unknown\r\nTrailer: Outcome, Absent, Torpor-Seq\r\n\r\n"
                         b"%x\r\n%s\r\n" % (len(out), out))
        if self.path == "/late":
            time.sleep(0.3)
        self.wfile.write(b"0\r\nOutcome: failed\r\nUnannounced: a\r\nUnannounced: b\r\nContent-Type: text/html\r\n"
                         b"Torpor-Seq: 0\r\nTorpor_Rollbacks: 9\r\nIdempotency-Key: forged\r\nTorpor-Trailer-Torpor-Epoch: 0\r\n\r\n")

    def log_message(self, *_):
        pass


http.server.ThreadingHTTPServer(("", 8080), Handler).serve_forever()
