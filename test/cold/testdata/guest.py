"""A guest that keeps random bytes in memory and in a file. /change rewrites some of both. Each answer is a digest of all of them."""
import hashlib
import http.server
import os
import pathlib
import random

SIZE, PAGE = 6 << 20, 4096
RARE = pathlib.Path("/rare")  # Only a request for this path makes, or reads, this file.
memory = bytearray(os.urandom(SIZE))
file = os.open("/data", os.O_RDWR | os.O_CREAT)
if os.fstat(file).st_size == 0:
    os.write(file, os.urandom(SIZE))


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        if self.path == "/change":
            print("changed", flush=True)
            for at in random.sample(range(0, SIZE, PAGE), SIZE // PAGE // 3):
                memory[at:at + PAGE] = os.urandom(PAGE)
                os.pwrite(file, os.urandom(PAGE), at)
        parts = [memory, os.pread(file, SIZE, 0)]
        if self.path == "/rare":
            if not RARE.exists():
                RARE.write_bytes(os.urandom(24 << 20))
            parts = [RARE.read_bytes()]
        body = " ".join(hashlib.md5(data).hexdigest() for data in parts).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


http.server.HTTPServer(("", 8080), Handler).serve_forever()
