"""A cluster of `torpor up`, and a guest that keeps notes of the requests that it has run."""

import http.client
import json
import os
import signal
import subprocess
import tempfile
import uuid

from rigs.script import TORPOR, need, until

# The guest keeps a list of notes, in memory and in a file, and reads the file when it boots.
# POST /op adds a note. Its parameters are pre and post (seconds of sleep around that), sync, hold, timer, and ticks (a stream).
# The first call of a timer whose name ends in slowN takes N seconds.
GUEST = r"""
import json, os, threading, time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlparse, parse_qsl
lock = threading.Lock()
notes = [json.loads(line) for line in open("/notes") if line.endswith("\n")] if os.path.exists("/notes") else []
file = os.open("/notes", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
def add(*note):
    with lock:
        os.write(file, (json.dumps(note) + "\n").encode())
        notes.append(list(note))
        return len(notes) - 1
class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    def log_message(self, *_): pass
    def do_POST(self):
        url = urlparse(self.path)
        q = dict(parse_qsl(url.query))
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        key, seq = self.headers["Idempotency-Key"], int(self.headers["Torpor-Seq"])
        head = {}
        if url.path == "/dump":
            with lock:
                out = {"notes": list(notes), "file": len(open("/notes").readlines())}
        elif url.path.startswith("/timers/"):
            name = self.headers["Torpor-Timer"]
            began = ["began", name, self.headers["Torpor-Timer-Seq"]]
            if "slow" in name and not any(note[2:] == began for note in notes):
                add(key, seq, *began)
                time.sleep(float(name.partition("slow")[2]))
            out = {"n": add(key, seq, "fired", name, int(self.headers["Torpor-Timer-Seq"]), time.time())}
        else:
            time.sleep(float(q.get("pre", 0)))
            out = {"n": add(key, seq, "set", q["timer"], time.time()) if "timer" in q else add(key, seq, "op")}
            if "sync" in q: os.fsync(file)
            if "timer" in q: head["Torpor-Timer"] = q["timer"]
            if "hold" in q: head["Torpor-Keep-Awake"] = q["hold"]
            if "exit" in q: os._exit(1)
            time.sleep(float(q.get("post", 0)))
        self.send_response(200)
        self.close_connection = True
        for name, value in head.items(): self.send_header(name, value)
        if "ticks" not in q:
            body = json.dumps(out).encode()
            self.send_header("Content-Length", len(body))
            self.end_headers()
            return self.wfile.write(body)
        self.send_header("Transfer-Encoding", "chunked")
        self.end_headers()
        for i in range(int(q["ticks"]) + 1):
            line = (json.dumps(out if i == 0 else {"n": add(f"{key}#{i}", seq, "tick")}) + "\n").encode()
            self.wfile.write(b"%x\r\n%s\r\n" % (len(line), line))
            time.sleep(0.15)
        self.wfile.write(b"0\r\n\r\n")
class Server(ThreadingHTTPServer):
    request_queue_size = 128
    def handle_error(self, *_): pass
threading.Thread(target=Server(("", 8081), Handler).serve_forever, args=(3600,), daemon=True).start()
Server(("", 8080), Handler).serve_forever(3600)
"""


class Answer:
    """The status is 0 if there was no answer. whole is false if the body was broken off."""

    def __init__(self, status=0, head=(), body=b"", whole=False):
        self.status, self.head, self.body, self.whole = status, {k.lower(): v for k, v in dict(head).items()}, body, whole
        self.code = self.head.get("torpor-error")
        self.ok = 200 <= status < 300 and whole

    def number(self, name):
        return int(self.head["torpor-" + name]) if "torpor-" + name in self.head else None

    def json(self):
        return json.loads(self.body)

    def __repr__(self):
        shown = " ".join(
            f"{n}={self.head['torpor-' + n]}"
            for n in ("seq", "epoch", "checkpoint", "rollbacks", "node", "replayed")
            if "torpor-" + n in self.head
        )
        return f"{self.status} {shown} {self.body[:300].decode(errors='replace').strip()}"


class Process:
    def __init__(self, cluster, entry):
        self.cluster, self.child = cluster, None
        self.name, self.role, self.dir, self.argv, self.pid = (entry[k] for k in ("name", "role", "dir", "argv", "pid"))
        self.netns, self.router = entry.get("netns"), entry.get("router", "").removeprefix("http://")
        if self.netns:
            self.address = json.loads(self.ip("-j", "-4", "addr", "show", "eth0"))[0]["addr_info"][0]["local"]

    def ip(self, *args):
        return subprocess.run(["ip", "-n", self.netns, *args], capture_output=True, text=True).stdout

    def alive(self):
        if self.child:
            return self.child.poll() is None
        try:
            with open(f"/proc/{self.pid}/cmdline") as file:
                return self.cluster.temp in file.read()
        except OSError:
            return False

    def signal(self, number):
        if self.alive():
            os.kill(self.pid, number)

    def kill(self):
        self.signal(signal.SIGKILL)
        until(lambda: not self.alive(), 20, 0.02)

    def start(self):
        if not self.alive():
            with open(self.dir + "/log", "a") as log:
                self.child = subprocess.Popen(self.argv, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
            self.pid = self.child.pid

    def log(self):
        with open(self.dir + "/log", errors="replace") as file:
            return file.read()


class Cluster:
    """A cluster of `torpor up`, on a tmpfs of its own."""

    def __init__(self, *flags):
        self.flags, self.up, self.processes = flags, None, []

    def __enter__(self):
        self.temp = tempfile.mkdtemp()
        self.dir = self.temp + "/d"
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8g,mode=0700", "cluster", self.temp], check=True)
        try:
            self.start(*self.flags)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.stop()
        subprocess.run(["umount", "--lazy", self.temp])
        os.rmdir(self.temp)

    def start(self, *flags):
        listing = self.dir + "/cluster.json"
        if os.path.exists(listing):
            os.remove(listing)
        with open(self.temp + "/log", "a") as log:
            self.up = subprocess.Popen(
                [
                    TORPOR,
                    "up",
                    "--dir",
                    self.dir,
                    "--port",
                    "7420",
                    "--workers",
                    "2",
                    "--node-memory",
                    "1GiB",
                    "--node-cache",
                    "256MiB",
                    "--deny-egress",
                    "0.0.0.0/0,::/0",
                    *flags,
                ],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        until(lambda: os.path.exists(listing) or self.up.poll() is not None, 120)
        need(os.path.exists(listing), "the cluster did not start: " + open(self.temp + "/log").read()[-600:])
        with open(listing) as file:
            listed = json.load(file)
        self.token = listed["token"]
        self.processes = [Process(self, entry) for entry in listed["processes"]]
        self.nodes, self.members, self.stores = ([p for p in self.processes if p.role == role] for role in ("node", "registry", "store"))

    def stop(self):
        for process in self.processes:
            process.signal(signal.SIGCONT)
        if self.up and self.up.poll() is None:
            self.up.terminate()
            try:
                self.up.wait(60)
            except subprocess.TimeoutExpired:
                self.up.kill()
        for process in self.processes:
            process.kill()

    def torpor(self, *args, check=True):
        done = subprocess.run(
            [TORPOR, *args],
            capture_output=True,
            text=True,
            timeout=200,
            env={**os.environ, "TORPOR_URL": "http://" + self.nodes[0].router, "TORPOR_TOKEN": self.token},
        )
        need(not check or done.returncode == 0, f"torpor {' '.join(args[:3])} failed: {done.stderr[-500:]}")
        return done

    def template(self, name, *flags, guest=GUEST):
        self.torpor("template", "create", name, "--rootfs", "build/python.tar", "--disk", "256MiB", *flags, "--", "python3", "-c", guest)

    def send(self, method, path, body=None, head=(), via=None, patience=60):
        """Sends a call through a node's router, and returns the function that reads its Answer."""
        connection = http.client.HTTPConnection((via or self.nodes[0]).router, timeout=patience)
        try:
            connection.request(
                method, path, json.dumps(body) if isinstance(body, dict) else body, {"Authorization": "Bearer " + self.token, **dict(head)}
            )
        except OSError as error:
            failed = Answer(body=repr(error).encode())
            failed.unsent = True
            return lambda: failed

        def read():
            response, data = None, b""
            try:
                response = connection.getresponse()
                while part := response.read1():
                    data += part
                return Answer(response.status, response.headers, data, not response.length)
            except (OSError, http.client.HTTPException) as error:
                return Answer(response.status, response.headers, data) if response else Answer(body=repr(error).encode())
            finally:
                connection.close()

        return read

    def call(self, *args, **options):
        return self.send(*args, **options)()

    def must(self, *args, **options):
        answer = self.call(*args, **options)
        return need(answer.ok, f"{args[0]} {args[1]}: {answer}") and answer

    def create(self, actor, template):
        return self.must("PUT", "/v1/actors/" + actor, {"template": template})

    def op(self, actor, query="", key=None, head=(), **options):
        return self.call(
            "POST", f"/v1/actors/{actor}/http/op?{query}", head={"Idempotency-Key": key or uuid.uuid4().hex, **dict(head)}, **options
        )

    def notes(self, actor, **options):
        return self.must("POST", f"/v1/actors/{actor}/http/dump", head={"Torpor-Wait": "40s"}, **options).json()["notes"]
