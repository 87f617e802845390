# This guest needs the whole root file system.
"""A guest that holds every kind of state that is hard to save.

Each class builds one kind. Its step(n) checks that the state is as step n-1
left it, and then changes it. POST /step runs them all, and answers with n and
the failures. POST /install installs the .deb in its body. POST /exit exits.
"""
import ctypes
import fcntl
import hashlib
import http.server
import json
import mmap
import os
import pty
import select
import shutil
import signal
import socket
import sqlite3
import stat
import subprocess
import threading
import time
import traceback

PAGE = 4096


def equal(got, want):
    assert got == want, f"got {got!r:.300}, want {want!r:.300}"


def sh(command):
    p = subprocess.run(command, shell=True, capture_output=True, text=True)
    assert p.returncode == 0, (command, p.stdout, p.stderr)
    return p.stdout


def spawn(*argv):
    return subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, bufsize=0)


def ask(process, line="?"):
    assert process.poll() is None, f"it has exited: {process.stdout.read().decode()}"
    process.stdin.write(line.encode() + b"\n")
    return process.stdout.readline().decode().strip()


def blob(name, size):
    return hashlib.shake_128(str(name).encode()).digest(size)


def slurp(path):
    with open(path, "rb") as f:
        return f.read()


def spill(path, data):
    with open(path, "wb") as f:
        f.write(data)


def in_child(function):
    """Runs function in a fork, and fails if it does."""
    pid = os.fork()
    if pid == 0:
        try:
            function()
            os._exit(0)
        finally:
            os._exit(1)
    equal(os.waitpid(pid, 0)[1], 0)


class Threads:
    """Threads that wait on a futex, with their counts on their own stacks."""

    def __init__(self):
        self.barrier, self.seen = threading.Barrier(5), {}
        self.threads = [threading.Thread(target=self.run, daemon=True) for _ in range(4)]
        for t in self.threads:
            t.start()

    def run(self):
        count = 0
        while True:
            self.barrier.wait()
            self.seen[threading.get_native_id()] = count
            count += 1
            self.barrier.wait()

    def step(self, n):
        self.barrier.wait()
        self.barrier.wait()
        equal(self.seen, {t.native_id: n for t in self.threads})


class Children:
    """A child that runs, one that is stopped, and one that is dead but not yet reaped."""

    def __init__(self):
        self.pid = os.getpid()
        self.counter = spawn("sh", "-c", "n=0; while read x; do echo $n $$ $PPID; n=$((n+1)); done")
        self.stopped = spawn("cat")
        self.leave(0)

    def leave(self, n):
        self.stopped.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.stopped.pid, os.WSTOPPED)
        self.stopped.stdin.write(b"%d\n" % n)
        self.zombie = subprocess.Popen(["sh", "-c", f"exit {n % 100}"])
        os.waitid(os.P_PID, self.zombie.pid, os.WEXITED | os.WNOWAIT)

    def step(self, n):
        equal(os.getpid(), self.pid)
        equal(ask(self.counter), f"{n} {self.counter.pid} {self.pid}")
        equal(select.select([self.stopped.stdout], [], [], 0)[0], [])
        self.stopped.send_signal(signal.SIGCONT)
        equal(self.stopped.stdout.readline(), b"%d\n" % n)
        equal(self.zombie.wait(), n % 100)
        self.leave(n + 1)


class Terminal:
    """An interactive bash on a pty, with a variable, a job, and half a line typed."""

    def __init__(self):
        pid, self.fd = pty.fork()
        if pid == 0:
            os.execvp("bash", ["bash", "--norc", "-i"])
        self.enter("stty -echo rows 33 cols 120; n=0; cd /usr/share; sleep 100000 & echo $((6*7))ready", b"42ready")
        os.write(self.fd, b'echo "<$((n++)) ')

    def enter(self, line, until):
        os.write(self.fd, line.encode() + b"\n")
        out = b""
        while until not in out:
            assert select.select([self.fd], [], [], 60)[0], f"bash said only {out!r}"
            out += os.read(self.fd, 4096)
        return out.decode()

    def step(self, n):
        out = self.enter('$PWD $(stty size) $(jobs -r | wc -l)>$((6*7))"', b">42")
        assert f"<{n} /usr/share 33 120 1>" in out, out
        os.write(self.fd, b'echo "<$((n++)) ')


class Node:
    """Node.js, with compiled code, a timer, and a heap that its collector moves."""

    def __init__(self):
        self.node = spawn("node", "-e", """
            let n = 0, rows = Array.from({length: 50000}, (_, i) => ({i, n}));
            setInterval(() => {}, 50);
            process.stdin.on('data', () => setTimeout(() => {
                console.log(n, rows.every((r, i) => r.i === i && r.n === n));
                n++;
                rows = rows.map(r => ({i: r.i, n}));
            }, 1));""")

    def step(self, n):
        equal(ask(self.node), f"{n} true")


class InFlight:
    """Pipes and sockets of each kind, each holding bytes that nobody has read."""

    def __init__(self):
        os.mkfifo("fifo")
        os.mkfifo("fifo-gone")
        fifo, gone = os.open("fifo", os.O_RDWR), os.open("fifo-gone", os.O_RDWR)
        os.unlink("fifo-gone")
        self.unix = socket.create_server("sock", family=socket.AF_UNIX)
        self.tcp = socket.create_server(("127.0.0.1", 0))
        udp = socket.socket(type=socket.SOCK_DGRAM)
        udp.bind(("127.0.0.1", 0))
        udp.connect(udp.getsockname())
        udp = udp.detach()
        self.ends = {"pipe": os.pipe(), "fifo": (fifo, fifo), "deleted fifo": (gone, gone), "udp": (udp, udp)}
        for name, listener in ("unix", self.unix), ("tcp", self.tcp):
            near = self.connect(listener)
            self.ends[name] = listener.accept()[0].detach(), near.detach()
        self.epoll = select.epoll()
        for r, _ in self.ends.values():
            self.epoll.register(r, select.EPOLLIN)
        self.leave(0)

    def connect(self, listener):
        s = socket.socket(listener.family)
        s.connect(listener.getsockname())
        return s

    def leave(self, n):
        for name, (_, w) in self.ends.items():
            equal(os.write(w, blob((name, n), 30000)), 30000)
        self.waiting = [self.connect(listener) for listener in (self.unix, self.tcp)]
        for s in self.waiting:
            s.send(b"%d" % n)
        for r, _ in self.ends.values():
            select.select([r], [], [])

    def step(self, n):
        equal({fd for fd, _ in self.epoll.poll(0)}, {r for r, _ in self.ends.values()})
        for name, (r, _) in self.ends.items():
            got = b""
            while len(got) < 30000:
                assert select.select([r], [], [], 60)[0], f"{name} lost its bytes"
                got += os.read(r, 65536) or b"closed"
            assert got == blob((name, n), 30000), f"{name} holds the wrong bytes"
        for listener, near in zip((self.unix, self.tcp), self.waiting):
            with near, listener.accept()[0] as far:
                equal(far.recv(16), b"%d" % n)
        assert stat.S_ISFIFO(os.stat("fifo").st_mode) and stat.S_ISSOCK(os.stat("sock").st_mode)
        self.leave(n + 1)


class Locks:
    """A flock, and a POSIX lock on one byte that moves."""

    def __init__(self):
        self.whole, self.part = open("flock", "w"), open("lockf", "w")
        fcntl.flock(self.whole, fcntl.LOCK_EX)
        fcntl.lockf(self.part, fcntl.LOCK_EX, 1, 0)

    def step(self, n):
        def refused(lock, path, *span):
            try:
                lock(open(path, "a"), fcntl.LOCK_EX | fcntl.LOCK_NB, *span)
                return False
            except (BlockingIOError, PermissionError):
                return True

        in_child(lambda: equal(
            [refused(fcntl.flock, "flock"), refused(fcntl.lockf, "lockf", 1, n), refused(fcntl.lockf, "lockf", 1, n + 1)],
            [True, True, False]))
        fcntl.lockf(self.part, fcntl.LOCK_UN, 1, n)
        fcntl.lockf(self.part, fcntl.LOCK_EX, 1, n + 1)


class SharedMappings:
    """Mappings of a file, a memfd, /dev/shm and nothing, which a lasting child writes and the parent reads."""

    SIZE = 64 * PAGE

    def __init__(self):
        self.fds = [os.open(p, os.O_RDWR | os.O_CREAT) for p in ("mapped", "/dev/shm/mapped")] + [os.memfd_create("mapped")]
        for fd in self.fds:
            os.ftruncate(fd, self.SIZE)
        self.maps = [mmap.mmap(fd, self.SIZE) for fd in self.fds + [-1]]
        self.want = bytearray(self.SIZE)
        self.near, far = socket.socketpair()
        if os.fork() == 0:
            self.near.close()
            while n := far.recv(16):
                for m in self.maps:
                    self.change(m, int(n))
                far.send(b"!")
            os._exit(0)

    def change(self, memory, n):
        at = n * 5003 % (self.SIZE - 100)
        memory[at:at + 100] = blob(n, 100)

    def step(self, n):
        equal([m[:] == self.want for m in self.maps], [True] * 4)
        equal([os.pread(fd, self.SIZE, 0) == self.want for fd in self.fds], [True] * 3)
        self.near.send(b"%d" % n)
        self.near.recv(1)
        self.change(self.want, n)


class Fork:
    """A child that shares private pages with its parent, until each writes its own."""

    SIZE = 256 * PAGE

    def __init__(self):
        self.memory = mmap.mmap(-1, self.SIZE, flags=mmap.MAP_PRIVATE)
        self.memory[:] = blob(0, self.SIZE)
        self.leave(0)

    def leave(self, n):
        r, self.go = os.pipe()
        self.child = os.fork()
        if self.child == 0:
            self.memory[:PAGE] = bytes(PAGE)
            os.read(r, 1)
            os._exit(self.memory[:] != bytes(PAGE) + blob(n, self.SIZE)[PAGE:])
        os.close(r)

    def step(self, n):
        assert self.memory[:] == blob(n, self.SIZE), "the parent's pages changed"
        self.memory[:] = blob(n + 1, self.SIZE)
        os.write(self.go, b"!")
        os.close(self.go)
        assert os.waitpid(self.child, 0)[1] == 0, "the child's pages changed"
        self.leave(n + 1)


class Madvise:
    """Pages that are given back, or mapped anew, read as zeros and not as what an old checkpoint held."""

    PART = 160 * PAGE

    def __init__(self):
        self.private = mmap.mmap(-1, 4 * self.PART, flags=mmap.MAP_PRIVATE)
        self.fresh = mmap.mmap(-1, self.PART, flags=mmap.MAP_PRIVATE)
        self.parts = [None] * 4
        self.memfd = os.memfd_create("shrunk")
        os.write(self.memfd, blob(0, 2 * self.PART))
        self.shared = mmap.mmap(self.memfd, 0)

    def step(self, n):
        # The part that is given back has not been touched since the wake.
        drop, fill = (n + 2) % 4, n % 4
        self.private.madvise(mmap.MADV_DONTNEED, drop * self.PART, self.PART)
        self.parts[drop] = None
        want = b"".join(bytes(self.PART) if p is None else blob(p, self.PART) for p in self.parts)
        assert self.private[:] == want, "private memory"
        self.private[fill * self.PART:(fill + 1) * self.PART] = blob(n, self.PART)
        self.parts[fill] = n

        # gVisor has no MADV_REMOVE, so shared pages are given back by truncation.
        os.ftruncate(self.memfd, self.PART)
        os.ftruncate(self.memfd, 2 * self.PART)
        self.shared.madvise(mmap.MADV_DONTNEED)  # which must keep them
        assert self.shared[:] == blob(n, self.PART) + bytes(self.PART), "shared memory"
        self.shared[:] = blob(n + 1, 2 * self.PART)

        self.fresh.close()
        self.fresh = mmap.mmap(-1, self.PART, flags=mmap.MAP_PRIVATE)
        assert self.fresh[:] == bytes(self.PART), "new memory is not zero"
        self.fresh[:] = blob(n, self.PART)


class SQLite:
    """A database in WAL mode, left in the middle of a transaction."""

    def __init__(self):
        self.db = sqlite3.connect("db", check_same_thread=False)
        equal(self.db.execute("pragma journal_mode=wal").fetchone(), ("wal",))
        self.db.execute("pragma wal_autocheckpoint=20")
        self.db.execute("create table t(n integer primary key, data)")
        self.db.execute("insert into t values(0, ?)", [blob(0, 5000)])

    def step(self, n):
        equal(sh("""python3 -c 'import sqlite3; print(*sqlite3.connect("db").execute("select count(*) from t"))'"""), f"({n},)\n")
        self.db.commit()
        equal(self.db.execute("pragma integrity_check").fetchall(), [("ok",)])
        assert self.db.execute("select * from t").fetchall() == [(i, blob(i, 5000)) for i in range(n + 1)]
        self.db.execute("insert into t values(?, ?)", [n + 1, blob(n + 1, 5000)])


class HardLinks:
    """Two names for one file, which is written through a third that is gone."""

    def __init__(self):
        self.file = open("link1", "wb", buffering=0)
        os.link("link1", "link2")
        os.link("link1", "/tmp/link3")
        os.unlink("link1")

    def step(self, n):
        for name in "link2", "/tmp/link3":
            equal(slurp(name), b"l" * n)
            equal((os.stat(name).st_ino, os.stat(name).st_nlink), (os.fstat(self.file.fileno()).st_ino, 2))
        self.file.write(b"l")


class Sparse:
    """A file of 64 GiB that holds a few pages."""

    STRIDE = (1 << 32) + 5 * PAGE

    def __init__(self):
        self.fd = os.open("sparse", os.O_RDWR | os.O_CREAT)
        os.ftruncate(self.fd, 64 << 30)

    def step(self, n):
        s = os.fstat(self.fd)
        equal(s.st_size, 64 << 30)
        assert s.st_blocks * 512 < 4 << 20, f"its holes are filled: {s.st_blocks} blocks"
        for i in range(max(0, n - 15), n):
            equal(os.pread(self.fd, 2 * PAGE, i % 15 * self.STRIDE), blob(i, PAGE) + bytes(PAGE))
        os.pwrite(self.fd, blob(n, PAGE), n % 15 * self.STRIDE)


class Deleted:
    """Files in use that have no name: an open one, a mapped one, and a running program."""

    def __init__(self):
        self.file = open("/tmp/gone", "w+b", buffering=0)
        os.unlink("/tmp/gone")
        with open("gone-mapped", "w+b") as f:
            f.truncate(PAGE)
            self.map = mmap.mmap(f.fileno(), PAGE)
        os.unlink("gone-mapped")
        shutil.copy("/bin/cat", "tool")
        self.old = spawn("./tool")
        ask(self.old)
        sh("cp /bin/echo new && mv new tool")

    def step(self, n):
        equal((self.file.tell(), os.pread(self.file.fileno(), 1 << 20, 0)), (n, b"g" * n))
        equal((os.fstat(self.file.fileno()).st_nlink, os.path.exists("/tmp/gone")), (0, False))
        self.file.write(b"g")
        equal(self.map[:8], n.to_bytes(8, "big"))
        self.map[:8] = (n + 1).to_bytes(8, "big")
        equal((ask(self.old, "old"), sh("./tool new")), ("old", "new\n"))


class Nameless:
    """An O_TMPFILE file, which is given its name after the next wake."""

    def __init__(self):
        self.leave(0)

    def leave(self, n):
        self.fd = os.open(".", os.O_TMPFILE | os.O_RDWR)
        os.write(self.fd, blob(n, 10000))

    def step(self, n):
        at_cwd, follow = -100, 0x400
        libc = ctypes.CDLL(None, use_errno=True)
        failed = libc.linkat(at_cwd, b"/proc/self/fd/%d" % self.fd, at_cwd, b"named", follow)
        assert not failed, os.strerror(ctypes.get_errno())
        os.close(self.fd)
        equal(slurp("named"), blob(n, 10000))
        os.unlink("named")
        self.leave(n + 1)


class Metadata:
    """All that stat says of a changing tree, and an extended attribute."""

    def __init__(self):
        os.mkdir("tree")
        os.symlink("../nowhere", "tree/link")
        os.setxattr("tree", "user.n", b"0")
        self.want = self.survey()

    def survey(self):
        paths = ["/etc", "/usr/bin/git", "tree"] + ["tree/" + name for name in sorted(os.listdir("tree"))]
        return [(p, s.st_dev, s.st_ino, s.st_mode, s.st_uid, s.st_gid, s.st_nlink, s.st_size, s.st_mtime_ns, s.st_ctime_ns)
                for p in paths for s in [os.lstat(p)]]

    def step(self, n):
        for got, want in zip(self.survey(), self.want, strict=True):
            equal(got, want)
        equal((os.getxattr("tree", "user.n"), os.readlink("tree/link")), (b"%d" % n, "../nowhere"))
        for i in range(max(0, n - 10), n):
            assert slurp(f"tree/{i}") == blob(i, 30000), f"tree/{i} changed"
        spill(f"tree/{n}", blob(n, 30000))
        os.chown(f"tree/{n}", n, n + 1)
        os.chmod(f"tree/{n}", 0o400 | n % 0o100)
        if n % 2:
            os.utime(f"tree/{n}", ns=(n, 10**18 + n))
        if n >= 10:
            os.unlink(f"tree/{n - 10}")
        os.setxattr("tree", "user.n", b"%d" % (n + 1))
        self.want = self.survey()


class Git:
    """A repository whose index notices any file whose stat data has changed."""

    COMMIT = "git add -A && git -c user.name=a -c user.email=a@example.com -c gc.auto=0 commit -qm more"

    def __init__(self):
        shutil.copytree(os.path.dirname(json.__file__), "repo")
        sh(f"cd repo && git init -q && {self.COMMIT}")

    def step(self, n):
        equal(sh("cd repo && git diff-files --name-only && git rev-list --count HEAD"), f"{n + 1}\n")
        sh(f"cd repo && echo {n} >>notes && {self.COMMIT}")


class Package:
    """The package from /install, once there is one."""

    installed = False

    def step(self, n):
        if Package.installed:
            equal(sh("greet; dpkg --verify greet; dpkg-query -W -f '${Status}' greet"), "hello from postinst\ninstall ok installed")


class Racer:
    """A child that never rests, so that a checkpoint finds it at an arbitrary point.

    It keeps one count in its memory, a file, a mapping and a file's name. If
    memory and files were cut at different instants, they differ, and it exits.
    """

    def __init__(self):
        self.count = 0
        self.racer = spawn("python3", "-c", """if True:
            import mmap, os, select
            fd = os.open("count", os.O_RDWR | os.O_CREAT)
            os.write(fd, bytes(8192))
            m, n = mmap.mmap(fd, 8192), 0
            open("at.0", "w").close()
            asked = False
            while True:
                old, new = n.to_bytes(8, "big"), (n + 1).to_bytes(8, "big")
                assert os.pread(fd, 8, 0) == old, "torn: the file"
                os.pwrite(fd, new, 0)
                assert m[4096:4104] == old, "torn: the mapping"
                m[4096:4104] = new
                os.rename(f"at.{n}", f"at.{n + 1}")
                n += 1
                if asked:  # a whole round has passed since the question
                    os.write(1, b"%d\\n" % n)
                asked = select.select([0], [], [], 0)[0] and (os.read(0, 99) or exit())""")

    def step(self, n):
        count = ask(self.racer)
        assert count.isdigit(), count + self.racer.stdout.read().decode()
        assert int(count) > self.count
        self.count = int(count)


os.makedirs("/home/awkward")
os.chdir("/home/awkward")
# Those that fork without exec come first, so that they inherit little.
parts = [kind() for kind in (
    SharedMappings, Terminal, Fork, Threads, Children, Node, InFlight, Locks, Madvise, SQLite,
    HardLinks, Sparse, Deleted, Nameless, Metadata, Git, Package, Racer)]
steps = 0


def step(_):
    global steps
    failures = {}
    for part in parts:
        try:
            part.step(steps)
        except Exception:
            failures[type(part).__name__] = traceback.format_exc()
    steps += 1
    return {"n": steps - 1, "failures": failures, "time": time.time(), "random": os.urandom(16).hex()}


def install(deb):
    spill("/tmp/greet.deb", deb)
    sh("PATH=/usr/sbin:/usr/bin:/sbin:/bin dpkg -i /tmp/greet.deb")
    Package.installed = True
    next(p for p in parts if isinstance(p, Package)).step(steps)


routes = {"/step": step, "/install": install, "/exit": lambda _: os._exit(1)}


class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        try:
            status, out = 200, json.dumps(routes[self.path](body))
        except Exception:
            status, out = 500, traceback.format_exc()
        self.send_response(status)
        self.send_header("Torpor-Keep-Awake", "1m")  # so that the racer runs while it is saved
        self.send_header("Content-Length", str(len(out.encode())))
        self.end_headers()
        self.wfile.write(out.encode())

    def log_message(self, *_):
        pass


http.server.HTTPServer(("", 8080), Handler).serve_forever()
