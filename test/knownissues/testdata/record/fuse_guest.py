"""A guest with a FUSE mount of one file, /m/log. Its server has threads, and libfuse's default timeouts of a second.

    /run/SLOW/OTHER   one thread makes a call that takes the server 9 s, while three others append to the file, or look at it
    /result           the lines whose writes succeeded, and those of them that the server's file lacks, or has twice
"""
import ctypes
import errno
import http.server
import json
import os
import struct
import threading
import time

libc = ctypes.CDLL(None, use_errno=True)
LOOKUP, FORGET, GETATTR, RENAME, OPEN, WRITE, RELEASE, FLUSH, INIT, INTERRUPT = 1, 2, 3, 12, 14, 16, 18, 25, 26, 36
state = {"data": b"", "name": b"log\0", "slow": "", "errors": [], "written": [], "done": False}
SETATTR = 4
lock = threading.Lock()


def delay(kind):
    if state["slow"] == kind:
        state["slow"] = ""
        time.sleep(9)


def attributes(node):
    return struct.pack("QQ44xII20x", node, len(state["data"]), 0o40755 if node == 1 else 0o100644, 1)


def answer(opcode, node, body):
    if opcode == INIT:
        return struct.pack("IIIIHHI40x", 7, 23, 0, 0, 0, 0, 4096)
    if opcode == LOOKUP:
        out = struct.pack("QQQQ8x", 2, 0, 1, 1) + attributes(2) if body == state["name"] else errno.ENOENT
        delay("lookup")
        return out
    if opcode == GETATTR:
        out = struct.pack("Q8x", 1) + attributes(node)
        if node == 2:
            delay("stat")
        return out
    if opcode == SETATTR:
        out = struct.pack("Q8x", 1) + attributes(node)
        delay("chmod")
        return out
    if opcode == RENAME:
        delay("rename")
        state["name"] = b"log.1\0"
        return b""
    if opcode == OPEN:
        delay("open")
        return struct.pack("Q8x", 1)
    if opcode == WRITE:
        offset, size = struct.unpack_from("8xQI", body)
        with lock:
            state["data"] = state["data"][:offset].ljust(offset, b"\n") + body[40:] + state["data"][offset + size:]
        if body[40:].startswith(b"slow"):
            delay("write")
        return struct.pack("I4x", size)
    return b"" if opcode in (RELEASE, FLUSH) else errno.ENOSYS


def reply(device, request):
    opcode, unique, node = struct.unpack_from("4xIQQ", request)
    if opcode not in (FORGET, INTERRUPT):
        out = answer(opcode, node, request[40:])
        error, out = (out, b"") if isinstance(out, int) else (0, out)
        os.write(device, struct.pack("IiQ", 16 + len(out), -error, unique) + out)


def serve(device):
    while True:
        threading.Thread(target=reply, args=(device, os.read(device, 1 << 17)), daemon=True).start()


def append(log, line):
    assert os.write(log, line.encode() + b"\n") == len(line) + 1
    state["written"].append(line)


def run(slow, other):
    logs = [os.open("/m/log", os.O_WRONLY | os.O_APPEND) for _ in range(4)]
    append(logs[3], "first-0")
    time.sleep(1.5)
    state["slow"] = slow
    calls = {"rename": lambda: os.rename("/m/log", "/m/log.1"), "stat": lambda: os.fstat(logs[3]), "chmod": lambda: os.fchmod(logs[3], 0o644),
             "lookup": lambda: os.stat("/m/log"), "open": lambda: os.open("/m/log", os.O_RDONLY), "write": lambda: append(logs[3], "slow-00")}
    caller = threading.Thread(target=calls[slow])
    caller.start()
    time.sleep(0.3)

    def beside(k):
        n = after = 0
        while after < 5:
            n, after = n + 1, after + (not caller.is_alive())
            try:
                if other == "append":
                    append(logs[k], "%d-%05d" % (k, n))
                elif other == "look":
                    os.close(os.open("/m/log", os.O_RDONLY))
            except OSError as error:
                state["errors"].append(str(error))
            time.sleep(0.05)
    threads = [threading.Thread(target=beside, args=(k,)) for k in range(3)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    state["done"] = True


class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        if self.path.startswith("/run/"):
            threading.Thread(target=run, args=self.path[5:].split("/")).start()
        kept = state["data"].decode().split()
        body = json.dumps({"done": state["done"], "written": len(state["written"]), "missing": [x for x in state["written"] if x not in kept],
                           "twice": sorted({x for x in kept if kept.count(x) > 1}), "errors": state["errors"][:3]}).encode()
        self.send_response(200)
        self.send_header("Torpor-Keep-Awake", "60s")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


assert libc.unshare(0x10000000 | 0x20000) == 0
for name, text in (("setgroups", "deny"), ("uid_map", "0 0 1"), ("gid_map", "0 0 1")):
    with open("/proc/self/" + name, "w") as file:
        file.write(text)
os.makedirs("/m", exist_ok=True)
fuse = os.open("/dev/fuse", os.O_RDWR)
assert libc.mount(b"m", b"/m", b"fuse", ctypes.c_ulong(0), b"fd=%d,rootmode=40000,user_id=0,group_id=0" % fuse) == 0
threading.Thread(target=serve, args=(fuse,), daemon=True).start()
http.server.ThreadingHTTPServer(("", 8080), Handler).serve_forever()
