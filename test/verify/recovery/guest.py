"""The guest of the recovery check. It appends each request to a log, in memory and in a file, and checks itself at every request.

The log in the file outlives a reboot. The boot id, the memory's ballast and the child in its own network namespace do not.
"""
import fcntl
import hashlib
import http.server
import json
import mmap
import os
import random
import socket
import struct
import subprocess
import sys
import time
import zlib

MIB = 1 << 20
BLOCK = 64 << 10
MARK_SIZE = 32
SIOCSIFFLAGS = 0x8914
LEAK = """
held = []
while True:
    held.append(b"x" * (4 << 20))
    print(4 * len(held), flush=True)
"""


def relay():
    """Runs inside `unshare -rn`. It passes each line of its input over an old connection, and then over a new one."""
    fcntl.ioctl(socket.socket(), SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", 0x49))
    listener = socket.create_server(("127.0.0.1", 9000))
    old_client = socket.create_connection(("127.0.0.1", 9000))
    old_server = listener.accept()[0]
    old_client.sendall(b"first\n")
    old_lines = old_server.makefile("rb")
    for line in sys.stdin.buffer:
        # One line always waits in the old connection, so every save has unread data to keep.
        old_client.sendall(line)
        with socket.create_connection(("127.0.0.1", 9000)) as client, listener.accept()[0] as server:
            client.sendall(old_lines.readline())
            print(server.recv(100).decode(), end="", flush=True)


def read(path):
    with open(path, "rb") as file:
        return file.read()


class State:
    def __init__(self):
        self.boot = os.urandom(6).hex()
        self.log_file = os.open("/log", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        self.log = bytearray(read("/log"))
        self.blocks_file = os.open("/blocks", os.O_RDWR | os.O_CREAT)
        os.ftruncate(self.blocks_file, 16 * BLOCK)
        self.blocks = bytearray(read("/blocks"))
        # Half of the ballast can be compressed.
        self.ballast = [os.urandom(MIB // 2) + self.boot.encode() * (MIB // 24) for _ in range(12)]
        self.sums = [zlib.crc32(piece) for piece in self.ballast]
        self.template = read("/template.bin")
        with open("/template.bin", "rb") as file:
            self.template_mapping = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
        self.child = None
        self.in_flight = "first"

    def append(self, entry):
        line = json.dumps(entry).encode() + b"\n"
        os.write(self.log_file, line)
        self.log += line
        offset = random.randrange(16) * BLOCK
        block = entry["attempt"].encode().ljust(64) * (BLOCK // 64)
        os.pwrite(self.blocks_file, block, offset)
        self.blocks[offset:offset + BLOCK] = block

    def write_template(self, attempt):
        """Changes a file that came with the template, by a write or through a mapping."""
        mark = attempt.encode().ljust(MARK_SIZE)
        with open("/template.bin", "r+b") as file:
            if random.random() < 0.5:
                file.write(mark)
            else:
                with mmap.mmap(file.fileno(), 0) as mapping:
                    mapping[:MARK_SIZE] = mark
        self.template = mark + self.template[MARK_SIZE:]

    def ask_child(self, word):
        """Returns whether the child gave back the word that it was sent last time."""
        if not self.child:
            argv = ["unshare", "-rn", "python3", "/guest.py", "relay"]
            self.child = subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        try:
            print(word, file=self.child.stdin, flush=True)
        except OSError:
            return False
        expected = self.in_flight
        self.in_flight = word
        return self.child.stdout.readline().strip() == expected

    def damage(self, whole):
        pieces = range(12) if whole else [random.randrange(12)]
        sound = {
            "the log": read("/log") == self.log,
            "the blocks": read("/blocks") == self.blocks,
            "the ballast": all(zlib.crc32(self.ballast[i]) == self.sums[i] for i in pieces),
            "the template's file": read("/template.bin") == self.template,
            "the mapping of the template's file": self.template_mapping[:] == self.template,
        }
        return [what for what, ok in sound.items() if not ok]


class Handler(http.server.BaseHTTPRequestHandler):
    def log_message(self, *args):
        pass

    def do_POST(self):
        key = self.headers["Idempotency-Key"]
        attempt = self.headers["X-Attempt"] or "timer-" + os.urandom(5).hex()
        entry = dict(attempt=attempt, key=key, path=self.path, boot=state.boot, wall=time.time())
        entry.update(actor=self.headers["Torpor-Actor"], seq=int(self.headers["Torpor-Seq"]), epoch=int(self.headers["Torpor-Epoch"]))
        answer = dict(entry, monotonic=time.monotonic(), boottime=time.clock_gettime(time.CLOCK_BOOTTIME))
        state.append(entry)
        timer = self.act(attempt, answer)
        lines = state.log.splitlines()
        answer["n"] = len(lines)
        answer["digest"] = hashlib.sha1(state.log).hexdigest()[:12]
        answer["tail"] = [json.loads(line)["attempt"] for line in lines[-12:]]
        answer["mark"] = state.template[:MARK_SIZE].decode().strip()
        answer["damage"] = state.damage(whole=self.path == "/audit")
        if state.child or self.path == "/netns":
            answer["netns"] = state.ask_child(attempt)
        if self.path == "/audit":
            answer["log"] = [line.decode() for line in lines]
        body = json.dumps(answer).encode()
        self.send_response(200)
        self.send_header("Content-Length", len(body))
        if timer:
            self.send_header("Torpor-Timer", timer)
        self.end_headers()
        self.wfile.write(body)

    def act(self, attempt, answer):
        """Does what the path asks, and returns the timer to set, if any."""
        if self.path == "/leak":
            child = subprocess.run(["python3", "-c", LEAK], capture_output=True, text=True)
            answer["leak"] = dict(status=child.returncode, mib=int((["0"] + child.stdout.split())[-1]))
        if self.path == "/template":
            state.write_template(attempt)
        if self.path == "/grow":
            with open("/grown", "ab") as file:
                file.write(os.urandom(16 * MIB))
        if self.path == "/start-slow-timer":
            return "slow=1s"
        if self.path == "/timers/slow":
            # A stop of the whole cluster gives a request 5 s.
            time.sleep(9)
        if self.path in ("/start-timer", "/timers/slow", "/timers/beat"):
            return "beat=2s"
        return None


if sys.argv[1:] == ["relay"]:
    relay()
else:
    state = State()
    http.server.HTTPServer.request_queue_size = 64
    http.server.HTTPServer(("", 8080), Handler).serve_forever()
