"""A guest with memory, files, a child process and timers. GET / describes its state. It treats timers as docs/api.md advises."""

import hashlib
import json
import os
import subprocess
import time
from http.server import BaseHTTPRequestHandler, HTTPServer

memory = bytearray(os.urandom(4 << 20))
ran, seqs, timers, calls = [], [], {}, []
os.makedirs("/data", exist_ok=True)
log = open("/data/log", "a")
deleted = open("/tmp/deleted", "w+b", buffering=0)
deleted.write(os.urandom(1 << 16))
os.unlink(deleted.name)
child = subprocess.Popen(
    ["sh", "-c", f"while read _; do echo $$ {os.urandom(8).hex()}; done"],
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
    text=True,
    bufsize=1,
)


def digest(data):
    return hashlib.sha256(data).hexdigest()[:16]


def files():
    paths = sorted(os.path.join(folder, name) for top in ("/data", "/usr/sbin") for folder, _, names in os.walk(top) for name in names)
    return digest(
        repr(
            [(p, os.lstat(p).st_mode, os.lstat(p).st_mtime_ns, os.path.isfile(p) and digest(open(p, "rb").read())) for p in paths]
        ).encode()
    )


class Handler(BaseHTTPRequestHandler):
    def answer(self, value, *header):
        body = json.dumps(value).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        if header:
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(body)

    def arm(self, items):
        for item in items.split(","):
            name, when = item.strip().split("=")
            timers.pop(name, None)
            if when != "off":
                timers[name] = int(self.headers["Torpor-Seq"])
        self.answer(timers, "Torpor-Timer", items)

    def do_GET(self):
        if self.path == "/timers":
            return self.answer({"remembered": timers, "calls": calls})
        if self.path == "/ran":
            return self.answer({"ran": ran, "seqs": seqs})
        child.stdin.write("\n")
        self.answer(
            {
                "ran": ran,
                "files": files(),
                "child": child.stdout.readline().strip(),
                "memory": digest(memory),
                "deleted": digest(os.pread(deleted.fileno(), 1 << 16, 0)),
            }
        )

    def do_POST(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0))).decode()
        if self.path == "/arm":
            self.arm(body)
        elif self.path == "/sleep":
            time.sleep(float(body))
            self.answer({})
        elif self.path == "/hold":
            self.answer({}, "Torpor-Keep-Awake", body)
        elif self.path.startswith("/timers/"):
            name = self.path.removeprefix("/timers/")
            ours = timers.get(name) == int(self.headers.get("Torpor-Timer-Seq", timers.get(name, 0)))
            calls.append([name, "served" if ours else "ignored"])
            if ours and name == "tick":
                return self.arm("tick=1s")
            if ours:
                del timers[name]
            self.answer({})
        else:
            key = self.headers["Idempotency-Key"]
            ran.append(key)
            seqs.append(int(self.headers["Torpor-Seq"]))
            print(key, file=log, flush=True)
            at = len(ran) * 4096 % len(memory)
            memory[at : at + 4096] = os.urandom(4096)
            with open(f"/data/{len(ran) % 8}", "wb") as file:
                file.write(os.urandom(int(body or 100)))
            self.answer({"count": len(ran), "chain": digest(" ".join(ran).encode())})

    def log_message(self, *_):
        pass


HTTPServer(("", 8080), Handler).serve_forever()
