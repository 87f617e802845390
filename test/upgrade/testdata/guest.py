"""A guest with state of every kind that a checkpoint must keep. GET / describes that state."""
import hashlib
import json
import os
import socket
import stat
import subprocess
import sys
import urllib.request
from http.server import BaseHTTPRequestHandler, HTTPServer

memory = bytearray(os.urandom(8 << 20))
ran = []
fired = {}

os.makedirs("/data", exist_ok=True)
log = open("/data/log", "a")
deleted = open("/tmp/deleted", "w+b", buffering=0)
deleted.write(os.urandom(1 << 16))
os.unlink(deleted.name)
with open("/dev/shm/kept", "wb") as shared:
    shared.write(os.urandom(1 << 16))
child = subprocess.Popen(["sh", "-c", f"while read _; do echo $$ {os.urandom(8).hex()}; done"],
                         stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)


def digest(data):
    return hashlib.sha256(data).hexdigest()


def describe(path):
    s = os.lstat(path)
    row = [path, s.st_mode, s.st_uid, s.st_gid, s.st_nlink, s.st_mtime_ns]
    if stat.S_ISLNK(s.st_mode):
        row.append(os.readlink(path))
    if stat.S_ISREG(s.st_mode):
        row.append(digest(open(path, "rb").read()))
        row.append([(name, os.getxattr(path, name)) for name in os.listxattr(path)])
    return repr(row)


def files():
    """Covers the actor's own files, and some of its template's."""
    paths = [os.path.join(folder, name) for top in ("/data", "/usr/sbin") for folder, _, names in os.walk(top) for name in names]
    return digest("".join(map(describe, sorted(paths))).encode())


def write(key, size):
    ran.append(key)
    print("the guest has written", key, flush=True)
    print(key, file=log, flush=True)
    at = len(ran) * 4096 % len(memory)
    memory[at:at + 4096] = os.urandom(4096)
    path = f"/data/{key}"
    with open(path, "wb") as file:
        file.write(os.urandom(size))
    os.link(path, path + ".hard")
    os.symlink(path, path + ".soft")
    os.setxattr(path, "user.a", b"b")
    os.chown(path, 7, 8)
    os.chmod(path, 0o751)


def serve_half(killed):
    """Has a new process answer one request on port 8001 with no length, and then be killed, or exit."""
    with socket.create_server(("", 8001)) as listener:
        if os.fork() == 0:
            connection = listener.accept()[0]
            connection.recv(9999)
            connection.send(b"HTTP/1.0 200 OK\r\n\r\nhalf")
            if killed:
                os.kill(os.getpid(), 9)
            os._exit(0)


class Handler(BaseHTTPRequestHandler):
    def answer(self, value, header=None):
        body = json.dumps(value).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        if header:
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(body)

    def do_GET(self):
        if self.path == "/fired":
            return self.answer(fired)
        child.stdin.write("\n")
        self.answer({
            "files": files(),
            "ran": " ".join(ran),
            "child": child.stdout.readline(),
            "memory": digest(memory),
            "deleted": digest(os.pread(deleted.fileno(), 1 << 16, 0)),
            "shared": digest(open("/dev/shm/kept", "rb").read()),
        })

    def do_POST(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0))).decode()
        if self.path == "/arm":
            self.answer({}, ("Torpor-Timer", body))
        elif self.path == "/hold":
            self.answer({}, ("Torpor-Keep-Awake", body))
        elif self.path == "/fetch":
            self.answer(urllib.request.urlopen(body).read().decode())
        elif self.path == "/half":
            serve_half(body == "killed")
            self.answer({})
        elif self.path.startswith("/timers/"):
            name = self.path.removeprefix("/timers/")
            fired[name] = fired.get(name, 0) + 1
            self.answer({}, ("Torpor-Timer", "tick=2s") if name == "tick" else None)
        else:
            write(self.headers["Idempotency-Key"], int(body))
            self.answer(os.urandom(8).hex())

    def log_message(self, *_):
        pass


HTTPServer(("", 8080), Handler).serve_forever()
