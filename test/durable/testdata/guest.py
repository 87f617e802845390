"""A guest that does the deed that a request names, at one of several moments.

    /before/DEED   before its answer begins       /during/DEED   between the two parts of an answer of unknown length
    /after/DEED    once the node has hung up      /last/DEED     the same, and then it exits
    /words         lists the random words that it has printed

The node hangs up only after a durable answer is in a checkpoint. Like most servers, the guest also wakes often to do nothing.
"""
import ctypes
import errno
import http.server
import mmap
import os
import socket
import struct
import threading
import time

words = []
plain = os.open("/tmp/plain", os.O_RDWR | os.O_CREAT)
os.write(plain, bytes(4096))
mapped = mmap.mmap(plain, 4096)
mapped[0] = 1  # Only a store that follows the cut may count.
private = mmap.mmap(plain, 4096, mmap.MAP_PRIVATE)
source = os.open("/etc/passwd", os.O_RDONLY)
os.setxattr(plain, "user.old", b"old")
os.mkdir("/tmp/empty")
libc = ctypes.CDLL(None)
PUNCH_HOLE = 3
in_ram = os.open("/dev/shm/file", os.O_RDWR | os.O_CREAT)
os.write(in_ram, bytes(4096))
mapped_ram = mmap.mmap(in_ram, 4096)
mapped_ram[0] = 1
anonymous = mmap.mmap(-1, 4096)


def say():
    words.append(os.urandom(8).hex())
    print(words[-1], flush=True)


def spin():
    while True:
        pass


def tick():
    while True:
        time.sleep(0.001)


def splice():
    reader, writer = os.pipe()
    os.splice(reader, plain, os.write(writer, b"x"))


def serve_fuse(device):
    """Serves a file that keeps nothing. It never syncs, and it refuses a sync of the file's data alone, as if its disk were full."""
    lookup, getattr_, open_, write, fsync, init, opendir, unanswered = 1, 3, 14, 16, 20, 26, 27, (2, 36, 42)
    attributes = {node: struct.pack("Q52xII20x", node, mode, 1) for node, mode in ((1, 0o40755), (2, 0o100666))}
    while True:
        request = os.read(device, 1 << 21)
        opcode, unique, node = struct.unpack_from("4xIQQ", request)
        bodies = {init: struct.pack("II12xI40x", 7, 31, 4096), lookup: struct.pack("Q32x", 2) + attributes[2], fsync: b"",
                  getattr_: bytes(16) + attributes.get(node, b""), open_: bytes(16), opendir: bytes(16), write: struct.pack("I4x", 1)}
        error = errno.ENOSYS if opcode not in bodies else errno.ENOSPC if opcode == fsync and request[48] else 0
        body = bodies.get(opcode, b"")
        if opcode not in unanswered:
            os.write(device, struct.pack("IiQ", 16 + len(body), -error, unique) + body)


def open_on_fuse(name, flags):
    """A guest may mount only in a namespace of its own. So a child does, and sends the open file back."""
    ours, theirs = socket.socketpair()
    if not os.fork():
        assert libc.unshare(0x10000000 | 0x20000) == 0
        for setting, text in ("setgroups", "deny"), ("uid_map", "0 0 1"), ("gid_map", "0 0 1"):
            with open("/proc/self/" + setting, "w") as file:
                file.write(text)
        device = os.open("/dev/fuse", os.O_RDWR)
        assert libc.mount(b"fuse", b"/tmp/empty", b"fuse", 0, b"fd=%d,rootmode=40000,user_id=0,group_id=0,allow_other" % device) == 0
        threading.Thread(target=serve_fuse, args=(device,)).start()
        socket.send_fds(theirs, [b"!"], [os.open("/tmp/empty/" + name, flags)])
        threading.Event().wait()
    return socket.recv_fds(ours, 1, 1)[1][0]


def refused_sync():
    try:
        os.fdatasync(open_on_fuse("file", os.O_RDWR))
    except OSError as error:
        words.append(errno.errorcode[error.errno])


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
    "removexattr": lambda: os.removexattr(plain, "user.old"),
    "rmdir": lambda: os.rmdir("/tmp/empty"),
    "link": lambda: os.link("/tmp/plain", "/tmp/new"),
    "symlink": lambda: os.symlink("plain", "/tmp/new"),
    "mkfifo": lambda: os.mkfifo("/tmp/new"),
    "bind": lambda: socket.socket(socket.AF_UNIX).bind("/tmp/new"),
    "chown": lambda: os.fchown(plain, 1, 1),
    "utime": lambda: os.utime(plain, (1, 1)),
    "sendfile": lambda: os.sendfile(plain, source, 0, 1),
    "splice": splice,
    "tmpfile": lambda: os.open("/tmp", os.O_TMPFILE | os.O_RDWR),
    "punch-hole": lambda: libc.fallocate(plain, PUNCH_HOLE, ctypes.c_long(0), ctypes.c_long(4096)),
    "store": lambda: mapped.write(b"x"),
    "load-and-store": lambda: mapped.write(mapped[:1]),
    "read-into-mapping": lambda: os.readv(source, [mapped]),
    "load": lambda: mapped[0],
    "private-store": lambda: private.write(b"x"),
    "create-in-ram": lambda: open("/dev/shm/new", "w").close(),
    "write-in-ram": lambda: os.pwrite(in_ram, b"x", 0),
    "truncate-in-ram": lambda: os.ftruncate(in_ram, 8192),
    "unlink-in-ram": lambda: os.unlink("/dev/shm/file"),
    "store-in-ram": lambda: mapped_ram.write(mapped_ram[:1]),
    "load-in-ram": lambda: mapped_ram[0],
    "anonymous-store": lambda: anonymous.write(b"x"),
    "fuse-fsync": lambda: os.fsync(open_on_fuse("file", os.O_RDWR)),
    "fuse-fsync-folder": lambda: os.fsync(open_on_fuse(".", os.O_RDONLY)),
    "fuse-syncfs": lambda: libc.syncfs(open_on_fuse("file", os.O_RDWR)),
    "fuse-o-dsync": lambda: os.write(open_on_fuse("file", os.O_WRONLY | os.O_DSYNC), b"x"),
    "fuse-refused-sync": refused_sync,
    "fsync": lambda: os.fsync(plain),
    "fsync-folder": lambda: os.fsync(os.open("/tmp", os.O_RDONLY)),
    "fsync-in-ram": lambda: os.fsync(in_ram),
    "fdatasync": lambda: os.fdatasync(plain),
    "sync": os.sync,
    "syncfs": lambda: libc.syncfs(plain),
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
