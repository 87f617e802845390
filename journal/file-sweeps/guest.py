"""A guest that fills its memory and files with random bytes, and reads them back in several ways. Each read is checked."""
import http.server
import json
import mmap
import os
import random
import time
import urllib.parse
import zlib

heap = memoryview(b"")
heap_sum = 0
sums: list[int] = []


def path(i: int) -> str:
    return f"/data/{i // 100}/{i}"


def fill_memory(mib: int) -> None:
    global heap, heap_sum
    heap = memoryview(mmap.mmap(-1, mib << 20, flags=mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS))
    for i in range(mib):
        heap[i << 20:(i + 1) << 20] = random.randbytes(1 << 20)
    heap_sum = zlib.crc32(heap)


def fill_files(count: int, size: int) -> None:
    for i in range(count):
        if i % 100 == 0:
            os.makedirs(os.path.dirname(path(i)))
        data = random.randbytes(size)
        sums.append(zlib.crc32(data))
        with open(path(i), "wb", buffering=0) as file:
            file.write(data)


def read(numbers: list[int]) -> None:
    for i in numbers:
        with open(path(i), "rb", buffering=0) as file:
            assert zlib.crc32(file.read()) == sums[i]


def read_memory() -> None:
    assert zlib.crc32(heap) == heap_sum


def walk(_: int) -> None:
    for folder, _folders, names in os.walk("/data"):
        read([int(name) for name in names])


def stat(_: int) -> None:
    for folder, _folders, names in os.walk("/data"):
        for name in names:
            os.lstat(folder + "/" + name)


class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        url = urllib.parse.urlsplit(self.path)
        numbers = [int(n) for n in url.query.split(",") if n]
        start = time.monotonic()
        match url.path:
            case "/fill-memory": fill_memory(*numbers)
            case "/fill-files": fill_files(*numbers)
            case "/memory": read_memory()
            case "/in-order": read(list(range(len(sums))))
            case "/shuffled": read(random.sample(range(len(sums)), len(sums)))
            case "/some": read(random.sample(range(len(sums)), numbers[0]))
            case "/same": read(random.Random(1).sample(range(len(sums)), numbers[0]))
            case "/walk": walk(0)
            case "/stat": stat(0)
        body = json.dumps(time.monotonic() - start).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_: object) -> None:
        pass


http.server.HTTPServer(("", 8080), Handler).serve_forever()
