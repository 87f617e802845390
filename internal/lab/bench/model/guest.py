"""The benchmark's guest: an HTTP server around a large heap and many files.

model.go predicts each of its answers, and describes the requests.
An argument, if there is one, is a layout to fill before it listens.
"""
import hashlib
import http.server
import json
import mmap
import os
import sys
import time
import zlib

HOME = os.environ.get("BENCH_HOME", "/home/bench")


class Data:
    """Runs of memory and files. Each holds bytes that follow from the seed and its last writer."""

    def __init__(self, layout):
        self.seed, self.size = layout["seed"], layout["run_bytes"]
        self.files, self.file_size = layout["files"], layout["file_bytes"]
        flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS
        self.heap = memoryview(mmap.mmap(-1, layout["runs"] * self.size, flags=flags))
        for i in range(layout["runs"]):
            self.write_run(i, 0)
        for i in range(self.files):
            if i % 100 == 0:
                os.makedirs(os.path.dirname(self.path(i)))
            self.write_file(i, 0)

    def content(self, kind, i, writer, size):
        return hashlib.shake_128(f"{self.seed}/{kind}/{i}/{writer}".encode()).digest(size)

    def path(self, i):
        return f"{HOME}/{self.seed}/{i // 100}/{i}"

    def read_run(self, i):
        return self.heap[i * self.size:(i + 1) * self.size]

    def write_run(self, i, writer):
        self.read_run(i)[:] = self.content("run", i, writer, self.size)

    def read_file(self, i):
        with open(self.path(i), "rb", buffering=0) as f:
            return f.read()

    def write_file(self, i, writer):
        with open(self.path(i), "wb") as f:
            f.write(self.content("file", i, writer, self.file_size))


data = {}  # by seed
applied = []  # the ids of the requests that have run


def fill(layout):
    data[layout["seed"]] = Data(layout)


def compute_for(seconds):
    """Keeps a processor busy. A guest that slept instead would need no worker."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        pass


def work(req):
    start = time.monotonic()
    d = data[req["seed"]]
    sums = [zlib.crc32(d.read_run(i)) for i in req["read_runs"] + req["write_runs"]]
    sums += [zlib.crc32(d.read_file(i)) for i in req["read_files"]]
    for i in req["write_runs"]:
        d.write_run(i, req["id"])
    for i in req["write_files"]:
        d.write_file(i, req["id"])
    answer = {
        "sum": zlib.crc32(b"".join(s.to_bytes(4, "big") for s in sums)),
        "before": len(applied),
        "recent": applied[-16:],
        "work_ms": (time.monotonic() - start) * 1000,
    }
    applied.append(req["id"])
    compute_for(req["hold_ns"] / 1e9)
    return answer


def audit(layout):
    d = data[layout["seed"]]
    files = hashlib.sha256()
    for i in range(d.files):
        files.update(d.read_file(i))
    return {
        "memory": hashlib.sha256(d.heap).hexdigest(),
        "files": files.hexdigest(),
        "file_count": sum(len(names) for _, _, names in os.walk(f"{HOME}/{d.seed}")),
        "before": len(applied),
        "recent": applied[-16:],
    }


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    wbufsize = -1  # one write for each answer

    def do_POST(self):
        arg = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        try:
            status, body = 200, json.dumps({"/fill": fill, "/work": work, "/audit": audit}[self.path](arg))
        except Exception as e:
            status, body = 500, repr(e)
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body.encode())

    def log_message(self, *_):
        pass


for arg in sys.argv[1:]:
    fill(json.loads(arg))
http.server.ThreadingHTTPServer(("", int(os.environ.get("BENCH_PORT", 8080))), Handler).serve_forever()
