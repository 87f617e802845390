"""A guest whose memory and files can be checked against its list of the words that it was sent."""
import hashlib
import http.server
import os

words: list[str] = []
blocks: dict[int, tuple[bytes, bytes]] = {}


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        word, sound = self.path[1:], True
        if word:
            words.append(word)
            slot, data = len(words) % 5, os.urandom(1 << 20)
            blocks[slot] = data, hashlib.sha256(data).digest()
            with open(f"/slot{slot}", "wb") as f:
                f.write(data)
        else:
            sound = all(hashlib.sha256(d).digest() == h and open(f"/slot{s}", "rb").read() == d for s, (d, h) in blocks.items())
        body = " ".join(words).encode() if sound else b"DAMAGED"
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


http.server.HTTPServer(("", 8080), Handler).serve_forever()
