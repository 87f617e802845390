"""A guest that does the deed that a request names, at one of several moments.

    /before/DEED   before its answer begins       /during/DEED   between the two parts of an answer of unknown length
    /after/DEED    once the node has hung up      /last/DEED     the same, and then it exits
    /words         lists the random words that it has printed

The node hangs up only after a durable answer is in a checkpoint. Like most servers, the guest also wakes often to do nothing.
"""
import ctypes
import http.server
import mmap
import os
import threading
import time

words = []
plain = os.open("/tmp/plain", os.O_RDWR | os.O_CREAT)
os.write(plain, bytes(4096))
mapped = mmap.mmap(plain, 4096)
in_ram = os.open("/dev/shm/file", os.O_RDWR | os.O_CREAT)


def say():
    words.append(os.urandom(8).hex())
    print(words[-1], flush=True)


def spin():
    while True:
        pass


def tick():
    while True:
        time.sleep(0.001)


DEEDS = {
    "nothing": lambda: time.sleep(0.1),
    "read": lambda: open("/tmp/plain").read(),
    "print": say,
    "write": lambda: os.pwrite(plain, b"x", 0),
    "create": lambda: open("/tmp/new", "w").close(),
    "mkdir": lambda: os.mkdir("/tmp/folder"),
    "unlink": lambda: os.unlink("/tmp/plain"),
    "rename": lambda: os.rename("/tmp/plain", "/tmp/renamed"),
    "chmod": lambda: os.chmod("/tmp/plain", 0o600),
    "truncate": lambda: os.ftruncate(plain, 8192),
    "fallocate": lambda: os.posix_fallocate(plain, 0, 1 << 20),
    "setxattr": lambda: os.setxattr("/tmp/plain", "user.a", b"b"),
    "fsync": lambda: os.fsync(plain),
    "fsync-folder": lambda: os.fsync(os.open("/tmp", os.O_RDONLY)),
    "fsync-in-ram": lambda: os.fsync(in_ram),
    "fdatasync": lambda: os.fdatasync(plain),
    "sync": os.sync,
    "syncfs": lambda: ctypes.CDLL(None).syncfs(plain),
    "msync": mapped.flush,
    "o-sync": lambda: os.write(os.open("/tmp/plain", os.O_WRONLY | os.O_SYNC), b"x"),
    "o-dsync": lambda: os.write(os.open("/tmp/plain", os.O_WRONLY | os.O_DSYNC), b"x"),
    "spin": lambda: threading.Thread(target=spin).start(),
    "tick": lambda: threading.Thread(target=tick).start(),
}


class Handler(http.server.BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def do_GET(self):
        _, moment, *name = self.path.split("/")
        deed = DEEDS[name[0] if name else "read"]
        if moment == "before":
            deed()
        self.send_response(200)
        if moment == "during":
            self.end_headers()
            time.sleep(0.2)
            deed()
            self.wfile.write(b"done")
            return
        body = " ".join(words).encode()
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)
        if moment in ("after", "last"):
            try:
                self.rfile.read()
            except OSError:
                pass
            deed()
        if moment == "last":
            os._exit(1)


http.server.HTTPServer(("", 8080), Handler).serve_forever(poll_interval=0.02)
