"""A cluster of `torpor up` whose processes, links and disks can fail, and a small HTTP client."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import tempfile
import time

from rigs.script import TESTDATA, TORPOR, Unable, cleanups, until

HOST = "10.99.0.1"  # An address of the script's own namespace, which guests and nodes can reach.
ENV = {"PATH": "/usr/sbin:/usr/bin:/sbin:/bin", "AWS_ACCESS_KEY_ID": "torpor", "AWS_SECRET_ACCESS_KEY": "not-a-secret"}


def run(*argv, check=True):
    done = subprocess.run(argv, capture_output=True, text=True, env=ENV, timeout=180)
    if done.returncode and check:
        raise Unable(f"{' '.join(argv)}: {done.stderr[-400:]}")
    return done.stdout


class Reply:
    """status is 0 if no header came. whole says that the body came to its end.

    The times are when the request had been sent, and when the header and the end came.
    """

    status, whole, error, body, sent, began = 0, False, "", b"", None, None

    def __init__(self):
        self.headers, self.start, self.parts = {}, time.time(), []

    @property
    def code(self):
        return self.headers.get("torpor-error", "")

    @property
    def ok(self):
        return 200 <= self.status < 300 and self.whole

    def number(self, name):
        text = self.headers.get("torpor-" + name)
        return int(text) if text else None

    def json(self):
        return json.loads(self.body)

    def __repr__(self):
        shown = " ".join(f"{k[7:]}={v}" for k, v in self.headers.items() if k.startswith("torpor-") and k[7:] not in ("uid", "woke-from"))
        return f"<{self.status} {shown} {self.error} {self.body[:260].decode(errors='replace').strip()}>"


def encode(method, path, headers, body):
    lines = [
        f"{method} {path} HTTP/1.1",
        "Host: torpor",
        f"Content-Length: {len(body)}",
        *(f"{k}: {v}" for k, v in headers.items() if v is not None),
    ]
    return "\r\n".join(lines).encode() + b"\r\n\r\n" + body


def receive(reader, reply, leave=None):
    """Reads one response. With leave, it hangs up after so many chunks."""
    try:
        line = reader.readline()
        if not line:
            raise ConnectionError("closed with no answer")
        status = int(line.split()[1])
        while (line := reader.readline()) != b"\r\n":
            if not line.endswith(b"\n"):
                raise ConnectionError("closed in the header")
            name, _, value = line.decode().partition(":")
            reply.headers[name.lower()] = value.strip()
        reply.status, reply.began = status, time.time()
        if reply.headers.get("transfer-encoding") == "chunked":
            while size := int(reader.readline() or b"x", 16):
                part = reader.read(size)
                reply.parts.append((time.time(), part))
                if len(part) < size or reader.read(2) != b"\r\n":
                    raise ConnectionError("broken off")
                if leave and len(reply.parts) >= leave:
                    raise ConnectionError("left")
            reader.readline()
        elif status != 204:
            size = int(reply.headers.get("content-length", -1))
            reply.parts.append((time.time(), reader.read(size)))
            if len(reply.parts[0][1]) < size:
                raise ConnectionError("broken off")
        reply.whole = True
    except (OSError, ValueError) as error:
        reply.error = "timeout" if isinstance(error, TimeoutError) else "broken off" if isinstance(error, ValueError) else str(error)
    reply.body, reply.end = b"".join(part for _, part in reply.parts), time.time()
    return reply


def exchange(address, requests, patience=60, leave=None):
    """Sends encoded requests on one connection, all at once, and returns their replies."""
    replies = [Reply() for _ in requests]
    try:
        with socket.create_connection(address, 3) as conn:
            conn.settimeout(patience)
            for reply in replies:
                reply.sent = time.time()
            with contextlib.suppress(BrokenPipeError, ConnectionResetError):  # A refusal may come before the whole body has been sent.
                conn.sendall(b"".join(requests))
            for reply in replies:
                reply.sent = time.time()
            with conn.makefile("rb") as reader:
                for reply in replies:
                    if not receive(reader, reply, leave).whole:
                        break
    except OSError as error:
        replies[0].error = f"unsent: {error}" if replies[0].sent is None else str(error)
    for reply in replies:
        reply.end = getattr(reply, "end", time.time())
    return replies


def birth(pid):
    try:
        with open(f"/proc/{pid}/stat") as stat:
            fields = stat.read().rpartition(")")[2].split()
        return None if fields[0] == "Z" and fields[17] == "1" else fields[19]
    except OSError:
        return None


class Process:
    def __init__(self, entry, log):
        self.name, self.role, self.argv, self.netns, self.log = entry["name"], entry["role"], entry["argv"], entry.get("netns"), log
        self.dir = entry.get("dir")
        if entry.get("router"):
            host, _, port = entry["router"].removeprefix("http://").rpartition(":")
            self.router = (host, int(port))
        if self.netns:
            self.address = json.loads(self.ip("-j", "-4", "addr", "show", "eth0"))[0]["addr_info"][0]["local"]
        self.child, self.pid, self.born, self.may_end = None, entry["pid"], birth(entry["pid"]), False

    def ip(self, *args, check=True):
        return run("ip", "-n", self.netns, *args, check=check)

    def alive(self):
        if self.child:
            self.child.poll()
        return self.born is not None and birth(self.pid) == self.born

    def signal(self, number):
        if self.alive():
            os.kill(self.pid, number)

    def end(self, number=9, wait=90):
        self.may_end = True
        self.signal(number)
        return until(lambda: not self.alive(), wait, 0.02)

    def revive(self):
        if not self.alive():
            with open(self.log, "a") as log:
                self.child = subprocess.Popen(
                    self.argv, stdin=subprocess.DEVNULL, stdout=log, stderr=log, cwd="/", env=ENV, start_new_session=True
                )
            self.pid, self.born = self.child.pid, birth(self.child.pid)
            self.may_end = False


class Cluster:
    """All of its data is on a tmpfs of its own."""

    def __init__(self, size="12G"):
        run("ip", "address", "add", HOST + "/32", "dev", "lo")
        self.disk = tempfile.mkdtemp()
        run("mount", "-t", "tmpfs", "-o", f"size={size},mode=0700", "tmpfs", self.disk)
        self.dir, self.up, self.processes = os.path.join(self.disk, "d"), None, []
        cleanups.append(self.remove)

    def start(self, *flags):
        listing = os.path.join(self.dir, "cluster.json")
        if os.path.exists(listing):
            os.remove(listing)
        with open(os.path.join(self.disk, "up.log"), "a") as log:
            self.up = subprocess.Popen(
                [TORPOR, "up", "--dir", self.dir, "--port", "23000", "--deny-egress", "0.0.0.0/0,::/0", *flags],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=ENV,
                start_new_session=True,
            )
        until(lambda: os.path.exists(listing) or self.up.poll() is not None, 150)
        if not os.path.exists(listing):
            raise Unable("torpor up did not serve: " + run("tail", "-n", "5", os.path.join(self.disk, "up.log")))
        with open(listing) as file:
            info = json.load(file)
        self.token = info["token"]
        self.processes = [Process(p, os.path.join(self.dir, p["name"], "log")) for p in info["processes"]]
        self.nodes, self.members, self.stores = ([p for p in self.processes if p.role == role] for role in ("node", "registry", "store"))

    def stop(self):
        """Stops `torpor up` in order. Returns what went wrong, if anything did."""
        for process in self.processes:
            process.may_end = True
            process.signal(signal.SIGCONT)
        self.up.terminate()
        try:
            status = self.up.wait(100)
        except subprocess.TimeoutExpired:
            self.up.kill()
            status = "no end in 100 s"
        left = [p.name for p in self.processes if p.alive()]
        for process in self.processes:
            process.signal(signal.SIGKILL)
        return f"it ended with {status}, and left {left}" if status or left else ""

    def remove(self):
        if self.up and self.up.poll() is None:
            self.stop()
        for process in self.processes:
            process.end(wait=10)
        for name in os.listdir(self.disk):
            shutil.rmtree(os.path.join(self.disk, name), ignore_errors=True)
        run("umount", "--lazy", self.disk)
        os.rmdir(self.disk)

    def command(self, *args, timeout=180):
        """Runs the command line. Returns its exit status and the end of its output."""
        env = {**ENV, "TORPOR_URL": "http://%s:%d" % self.nodes[0].router, "TORPOR_TOKEN": self.token}
        try:
            done = subprocess.run([TORPOR, *args], capture_output=True, text=True, env=env, timeout=timeout)
        except subprocess.TimeoutExpired:
            return -1, f"it did not end in {timeout} s"
        return done.returncode, "\n".join(line for line in (done.stdout + done.stderr).splitlines() if not line.startswith('{"time"'))[
            -1500:
        ]

    def template(self, name, *flags, guest="keeps_links.py", command=("python3", "/guest.py")):
        status, said = self.command(
            "template",
            "create",
            name,
            "--rootfs",
            "build/python.tar",
            "--disk",
            "512MiB",
            "--memory",
            "512MiB",
            "--copy",
            f"{TESTDATA}/guests/{guest}:/guest.py",
            *flags,
            "--",
            *command,
        )
        if status:
            raise Unable(f"the template {name} could not be made: {said}")

    def call(self, method, path, body=b"", node=0, patience=60, leave=None, **headers):
        """Makes one call. A header's name is written with underscores."""
        body = body if isinstance(body, bytes) else json.dumps(body).encode()
        headers = {"Authorization": "Bearer " + self.token, **{k.replace("_", "-"): v for k, v in headers.items()}}
        node = self.nodes[node] if isinstance(node, int) else node
        return exchange(node.router, [encode(method, path, headers, body)], patience, leave)[0]

    def must(self, *args, **kwargs):
        reply = self.call(*args, **kwargs)
        if not reply.ok:
            raise Unable(f"{args[:2]} got {reply}")
        return reply

    def states(self, node):
        reply = self.call("GET", "/v1/members", node=node, patience=5)
        return reply.json() if reply.ok else {"ready": False, "members": []}

    @staticmethod
    def lose_packets(senders, receivers, lose):
        """Has all packets from some processes to others vanish."""
        for sender in senders:
            for receiver in (r for r in receivers if r is not sender):
                if lose:
                    sender.ip("neigh", "replace", receiver.address, "lladdr", "02:00:00:00:00:01", "nud", "permanent", "dev", "eth0")
                else:
                    sender.ip("neigh", "del", receiver.address, "dev", "eth0", check=False)


def wipe(p):
    for name in os.listdir(p.dir):
        path = os.path.join(p.dir, name)
        if name != "log":
            shutil.rmtree(path) if os.path.isdir(path) else os.remove(path)


def rebuild_argv(c, *more):
    node = c.nodes[0].argv
    where = ["--store", node[node.index("--store") + 1]] if "--store" in node else ["--join-file", os.path.join(c.dir, "join")]
    return ["registry", "rebuild", "--join", node[node.index("--join") + 1], "--secret-file", os.path.join(c.dir, "secret"), *where, *more]


def fill(folder, leave):
    """Fills a small tmpfs of this script's own."""
    assert os.path.ismount(folder)
    s = os.statvfs(folder)
    used = (s.f_blocks - s.f_bfree) * s.f_bsize
    run("mount", "-o", f"remount,size={used + (320 << 20)}", folder)
    with open(os.path.join(folder, "filler"), "wb", 0) as file:
        try:
            while os.statvfs(folder).f_bavail * s.f_bsize > leave:
                file.write(bytes(1 << 20))
        except OSError:
            pass


def unfill(folder):
    os.remove(os.path.join(folder, "filler"))
    run("mount", "-o", "remount,size=2G", folder)
