"""Stories about files. At each yield the guest moves to a new sandbox and a new mount, and all
that stat and readdir say must stay the same. A story starts in an empty folder, /story.

`guest.py STORY FOLDER` tells one with no sandbox, to show that it asks only for what Linux does.
"""
import contextlib, ctypes, errno, fcntl, mmap, os, random, resource, select, shutil, signal, socket, stat, struct, subprocess, sys
import threading, time, traceback

libc = ctypes.CDLL(None, use_errno=True)


def equal(got, want):
    assert got == want, f"got {got!r}, want {want!r}"


@contextlib.contextmanager
def fails(code):
    try:
        yield
    except OSError as e:
        equal(errno.errorcode[e.errno], errno.errorcode[code])
    else:
        raise AssertionError(f"no {errno.errorcode[code]}")


def write(name, data=b"data"):
    with open(name, "wb") as f:
        f.write(data)


def read(name):
    with open(name, "rb") as f:
        return f.read()


def link_fd(fd, name):
    os.link(f"/proc/self/fd/{fd}", name, src_dir_fd=fd, follow_symlinks=True)  # a dir_fd makes Python call linkat


def free_bytes():
    s = os.statvfs(".")
    return s.f_bfree * s.f_frsize


@contextlib.contextmanager
def user(uid):
    os.setegid(uid)
    os.seteuid(uid)
    try:
        yield
    finally:
        os.seteuid(0)
        os.setegid(0)


def blocked(*argv):
    """Starts a command, and returns once it has been asleep for a while."""
    child, asleep = subprocess.Popen(argv, stdout=subprocess.PIPE), 0
    while asleep < 10:
        time.sleep(0.01)
        equal(child.poll(), None)
        asleep = asleep + 1 if read(f"/proc/{child.pid}/stat").split()[2] == b"S" else 0
    return child


def fill():
    with fails(errno.ENOSPC), open("filler", "wb", buffering=0) as f:
        while True:
            f.write(b"x" * (1 << 20))
    with fails(errno.ENOSPC):
        for i in range(1 << 20):
            os.mkdir(f"filler{i}")


def deleted_files():
    write("a", b"first")
    os.link("a", "twin")
    write("b", b"second")
    write("mapped", b"m" * 8192)
    os.symlink("a", "link")
    os.mkdir("dir")
    write("dir/c", b"third")
    subprocess.run(["cp", "/bin/sleep", "program"], check=True)
    program = subprocess.Popen(["./program", "1000"])
    a, b, c = (os.open(name, os.O_RDWR) for name in ("a", "b", "dir/c"))
    link = os.open("link", os.O_PATH | os.O_NOFOLLOW)
    with open("mapped", "r+b") as f:
        mapped = mmap.mmap(f.fileno(), 0)
    write("new")
    os.rename("new", "b")
    for name in ("a", "mapped", "link", "dir/c", "program"):
        os.unlink(name)
    os.rmdir("dir")
    mapped[:2] = b"hi"
    yield
    os.pwrite(a, b"F", 0)
    equal((read("twin"), os.pread(b, 9, 0), os.pread(c, 9, 0), mapped[:3]), (b"First", b"second", b"third", b"him"))
    equal((os.readlink("", dir_fd=link), program.poll()), ("a", None))
    os.pwrite(b, b"x" * (8 << 20), 0)
    yield
    before = free_bytes()
    os.close(b)
    program.kill()
    yield
    assert free_bytes() - before >= 8 << 20, "closing a deleted file freed nothing"


def other_names():
    """The end of a deleted name's use changes nothing under the file's other names, and they still free it."""
    names = "cached", "uncached", "replaced"
    held = []
    for name in names:
        write("/tmp/" + name, b"x" * (4 << 20))
        os.link("/tmp/" + name, "/" + name)
        held.append(os.open("/tmp/" + name, os.O_RDONLY))
        os.unlink("/tmp/" + name)
    before = [fields(os.stat("/" + name)) for name in names]
    yield
    for fd in held:
        os.close(fd)
    for _ in range(2):
        equal([fields(os.stat("/" + name)) for name in names], before)
        yield
    free = free_bytes()
    os.stat("/cached")
    os.unlink("/cached")
    os.unlink("/uncached")
    write("/new", b"")
    os.rename("/new", "/replaced")
    yield
    assert free_bytes() - free > 11 << 20, "deleting the last names did not free all three files"


def metadata():
    os.mkdir("dir")
    held = os.open("dir", os.O_RDONLY)
    for i in range(300):
        write(f"dir/{i:040}")
    write("a")
    for name in "bcd":
        os.link("a", name)
    a = os.open("a", os.O_RDWR)
    os.utime("a", ns=(1234567890123456789, 987654321987654321))
    read("a")
    os.listdir("dir")
    yield
    os.unlink("b")  # which has no dentry now
    write("new")
    os.rename("new", "c")
    equal(os.fstat(a).st_nlink, 2)
    yield
    os.unlink("a")
    equal((os.fstat(a).st_nlink, os.stat("d").st_nlink), (1, 1))
    os.unlink("d")
    equal(os.fstat(a).st_nlink, 0)
    yield
    os.close(held)


def stat_by_name():
    """The two ways to stat a file agree."""
    os.stat("/usr/share/common-licenses/GPL-3")
    for i in range(50):
        write(f"{i}", b"x" * 1000 * i)
        os.chown(f"{i}", i, 2 * i)
    yield
    for i in range(50):
        by_name = fields(os.stat(f"{i}"))
        with open(f"{i}") as f:
            equal(fields(os.fstat(f.fileno())), by_name)


def tmpfile():
    before = os.stat(".").st_mtime_ns
    fd = os.open(".", os.O_TMPFILE | os.O_RDWR, 0o640)
    sealed = os.open("/tmp", os.O_TMPFILE | os.O_WRONLY | os.O_EXCL, 0o600)
    os.write(fd, b"before")
    equal((os.listdir("."), os.stat(".").st_mtime_ns, os.fstat(fd).st_nlink), ([], before, 0))
    with user(1000):
        with fails(errno.EACCES):
            os.open(".", os.O_TMPFILE | os.O_RDWR)
        theirs = os.open("/tmp", os.O_TMPFILE | os.O_RDWR, 0)
    equal((os.fstat(theirs).st_uid, os.write(theirs, b"x")), (1000, 1))
    with fails(errno.ENOTDIR):
        os.open("/bin/sleep", os.O_TMPFILE | os.O_RDWR)
    yield
    link_fd(fd, "named")
    with fails(errno.ENOENT):
        link_fd(sealed, "/tmp/never")
    os.write(fd, b" after")
    equal((read("named"), os.stat("named").st_nlink, os.stat("named").st_mode), (b"before after", 1, 0o100640))
    yield
    equal(os.fstat(fd).st_ino, os.stat("named").st_ino)
    os.close(fd)
    yield
    equal((read("named"), os.stat("named").st_nlink), (b"before after", 1))


def xattrs():
    write("file")
    os.setxattr("file", "user.a", b"1")
    os.setxattr(".", "user.b", b"2" * 1000)
    os.symlink("file", "link")
    equal(os.listxattr("link", follow_symlinks=False), [])
    for name in ("user.a", "security.capability"):
        with fails(errno.ENODATA):
            os.getxattr("link", name, follow_symlinks=False)
    with fails(errno.EPERM):
        os.setxattr("link", "user.a", b"1", follow_symlinks=False)
    yield
    subprocess.run(["cp", "-a", "--preserve=xattr", "file", "link", "/tmp"], check=True)
    equal((os.getxattr("/tmp/link", "user.a"), os.getxattr(".", "user.b")), (b"1", b"2" * 1000))
    os.unlink("/tmp/file")
    os.unlink("/tmp/link")


def deleted_folders():
    os.makedirs("a/b/c")
    os.mkdir("replaced")
    os.mkdir("new")
    held = [os.open(name, os.O_RDONLY) for name in ("a/b", "a/b/c", "replaced")]
    shell = subprocess.Popen(["sh", "-c", "read x; cd -P ../..; pwd -P"], cwd="a/b/c", stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    os.rmdir("a/b/c")
    os.rmdir("a/b")
    os.rename("new", "replaced")
    time.sleep(0.02)
    for _ in range(2):
        yield
        for fd in held:
            equal((os.listdir(fd), os.fstat(fd).st_nlink), ([], 0))
            with fails(errno.ENOENT):
                os.mkdir("x", dir_fd=fd)
            with fails(errno.ENOENT):
                os.open("x", os.O_CREAT | os.O_RDWR, dir_fd=fd)
        equal(os.stat("../..", dir_fd=held[1]).st_ino, os.stat("a").st_ino)
    shell.communicate(b"\n")
    for fd in held:
        os.close(fd)
    yield


def full_volume():
    write("mapped", b"")
    os.truncate("mapped", 8 << 20)
    write("open")
    os.mkdir("cwd")
    held = [os.open(name, os.O_RDONLY) for name in ("open", "cwd")]
    os.rmdir("cwd")
    fill()
    os.unlink("open")
    # As on Linux, a store to a hole that cannot be filled is a SIGBUS, and only for that process.
    store = "import mmap; f = open('mapped', 'r+b'); mmap.mmap(f.fileno(), 0)[:] = bytes(8 << 20)"
    equal(subprocess.run([sys.executable, "-c", store]).returncode, -signal.SIGBUS)
    with contextlib.suppress(OSError):
        for i in range(1 << 20):
            os.mkdir(f"more{i}")
    yield
    equal(os.read(held[0], 9), b"data")
    os.unlink("filler")
    write("room", b"x" * (1 << 20))
    yield


def many_files():
    for i in range(3000):
        write(f"{i}")
    yield
    for i in range(3000):
        equal(read(f"{i}"), b"data")


def watches_and_no_descriptors():
    """A watched file can still be used when open files have taken every other descriptor of the host."""
    names = [f"/watched/{i}" for i in range(100)]
    os.mkdir("/watched")
    w = Watcher()
    for name in names:
        write(name)
        w.add(name)
    for i in range(1100):
        write(f"/tmp/{i}")
    yield
    held = []
    with fails(errno.EMFILE):
        for i in range(1100):
            held.append(os.open(f"/tmp/{i}", os.O_PATH))
    for name in names:
        os.chmod(name, 0o600)
        os.setxattr(name, "user.a", b"value")
    for fd in held:
        os.close(fd)


def too_many_watches():
    """A watch is refused if a wake could not keep a descriptor for its file and its folders. All the others stay usable."""
    w, watched = Watcher(), []
    unwatched = [f"/watched/{i}/file" for i in range(600)]
    for name in unwatched:
        os.makedirs(os.path.dirname(name))
        os.mknod(name)
    for i in range(1100):
        write(f"/tmp/{i}")
    for _ in range(2):
        while libc.inotify_add_watch(w.fd, unwatched[-1].encode(), w.ATTRIB) > 0:
            watched.append(unwatched.pop())
        equal(errno.errorcode.get(ctypes.get_errno()), "ENOSPC")
        assert 200 < len(watched) <= 256, f"{len(watched)} watches were allowed"
        yield
    equal(read("/proc/sys/fs/inotify/max_user_watches"), b"512\n")
    held = []
    with fails(errno.EMFILE):
        for i in range(1100):
            held.append(os.open(f"/tmp/{i}", os.O_PATH))
    for each in watched:
        os.chmod(each, 0o600)
    for fd in held + [w.fd]:
        os.close(fd)
    Watcher().add(unwatched[-1])


def fifos_and_sockets():
    os.mkdir("dir")
    os.mkfifo("dir/fifo")
    server = socket.socket(socket.AF_UNIX)
    server.bind("dir/sock")
    server.listen()
    for name in ("dir/fifo", "dir/sock"):
        equal((os.stat(name).st_nlink, os.stat(name).st_dev), (1, os.stat(".").st_dev))
        os.chmod(name, 0o640)
        os.chown(name, 5, 6)
        os.utime(name, (1000, 2000))
        os.link(name, name + "2")
    os.mkdir("empty")
    with fails(errno.ENOTEMPTY):
        os.rename("empty", "dir")
    os.mkfifo("gone")
    fifo, gone = os.open("dir/fifo", os.O_RDWR), os.open("gone", os.O_RDWR)
    os.unlink("gone")
    os.write(fifo, b"in flight")
    os.write(gone, b"gone")
    waiting = blocked("cat", "/template-fifo")
    yield
    equal((os.read(os.open("dir/fifo2", os.O_RDONLY), 99), os.read(gone, 99)), (b"in flight", b"gone"))
    write("/template-fifo", b"hello")
    equal(waiting.communicate()[0], b"hello")
    os.rename("dir/sock2", "moved")
    os.unlink("dir/sock")
    yield
    client = socket.socket(socket.AF_UNIX)
    client.connect("moved")
    client.send(b"x")
    equal(server.accept()[0].recv(1), b"x")
    with fails(errno.ENXIO):
        os.open("moved", os.O_RDONLY)
    server.close()
    yield
    with fails(errno.ECONNREFUSED):
        socket.socket(socket.AF_UNIX).connect("moved")
    os.unlink("moved")
    yield


def waiting_on_a_fifo():
    os.mkfifo("in")
    os.mkfifo("out")
    write("source")
    reader, writer = blocked("cat", "in"), blocked("cp", "source", "out")
    yield
    time.sleep(0.1)
    equal((reader.poll(), writer.poll()), (None, None))
    write("in", b"hello")
    equal((reader.communicate()[0], read("out"), writer.wait()), (b"hello", b"data", 0))


def waiting_for(fifo, *argv):
    """Makes a FIFO, and starts a command that opens it."""
    os.mkfifo(fifo)
    return blocked(*argv)


def moved_fifos():
    """Those who wait keep their ends through a sleep, although the names that they opened are gone."""
    write("source")
    reader = waiting_for("in", "cat", "in")
    writer = waiting_for("out", "dd", "if=source", "of=out", "status=none")
    doomed = waiting_for("doomed", "cat", "doomed")
    for name in "in", "out", "doomed":
        os.rename(name, name + "2")
    yield
    yield
    fd = os.open("in2", os.O_WRONLY | os.O_NONBLOCK)
    os.write(fd, b"hello")
    os.close(fd)
    equal((reader.communicate()[0], read("out2"), writer.wait()), (b"hello", b"data", 0))
    doomed.terminate()
    doomed.wait()
    with fails(errno.ENXIO):
        os.open("doomed2", os.O_WRONLY | os.O_NONBLOCK)


def deleted_fifos():
    """Those who wait keep their ends through a sleep, although their FIFOs have been deleted."""
    readers, paths = [], []
    for name in "/tmp/fifo", "/dev/shm/fifo":
        readers.append(waiting_for(name, "cat", name))
        paths.append(os.open(name, os.O_PATH))
        os.unlink(name)
    alone = waiting_for("/tmp/alone", "cat", "/tmp/alone")
    os.unlink("/tmp/alone")
    yield
    yield
    for reader, path in zip(readers, paths):
        fd = os.open(f"/proc/self/fd/{path}", os.O_WRONLY | os.O_NONBLOCK)
        os.write(fd, b"hello")
        os.close(fd)
        equal(reader.communicate()[0], b"hello")
    equal(alone.poll(), None)
    alone.kill()
    alone.wait()
    yield


def watched_last_name():
    """A watcher hears of the deletion of a file's last name, although an earlier one was deleted while in use."""
    write("/last")
    os.link("/last", "/tmp/first")
    with open("/tmp/first"):
        os.unlink("/tmp/first")
    yield
    w = Watcher()
    watch = w.add("/last")
    os.unlink("/last")
    equal(w.events(), [(watch, w.ATTRIB), (watch, w.DELETE_SELF), (watch, w.IGNORED)])


def watched_links():
    """Writes what each watch hears of each change in a count of links to /calls.log, for comparison with a run on Linux."""
    def over(name):
        write("new")
        os.rename("new", name)

    def folder_over(name):
        os.mkdir("new")
        os.rename("new", name)

    steps = {
        "link": lambda: os.link("dir/a", "b"), "link again": lambda: os.link("b", "c"),
        "unlink a": lambda: os.unlink("dir/a"), "unlink b": lambda: os.unlink("b"), "rmdir": lambda: os.rmdir("dir"),
        "over a": lambda: over("dir/a"), "over b": lambda: over("b"), "over dir": lambda: folder_over("dir"),
        "a onto b": lambda: os.rename("dir/a", "b"), "write b": lambda: write("b"), "chmod b": lambda: os.chmod("b", 0o600),
    }
    histories = [
        "over a", "unlink a", "unlink a, over dir", "link, link again, a onto b, unlink a", "link, unlink b, over a", "link, over b, unlink a",
        "link, unlink a, rmdir, write b, chmod b, unlink b", "link, over a, write b, over b", "link, unlink a, link again, unlink b",
    ]
    cases = []
    # The files are outside the story's folder, where a snapshot would give each name a dentry.
    for root in "/links", "/dev/shm/links":
        for history in histories:
            # In a tmpfs, the end of a folder is told at once, though a file that was in it is open. Linux waits for the close.
            for is_open in [False] if "shm" in root and "dir" in history else [False, True]:
                folder = f"{root}/{len(cases)}"
                os.makedirs(folder + "/dir")
                write(folder + "/dir/a")
                w = Watcher()
                names = {w.add(f"{folder}/{name}"): name for name in ("dir/a", "dir")}
                held = os.open(folder + "/dir/a", os.O_RDONLY) if is_open else None
                # If a file is open by one name and loses another as its last, the guest tells of its end at once, and Linux 7.3 later.
                cases.append((folder, history.split(", ")[:-1 if is_open and history.endswith(" b") else None], w, names, held))
    with open("/calls.log", "w") as log:
        for i in range(7):
            for folder, history, w, names, held in cases:
                os.chdir(folder)
                if i < len(history):
                    steps[history[i]]()
                elif i == len(history) and held:
                    os.close(held)
                events = w.events()
                heard = {name: [hex(mask) for watch, mask in events if watch == wanted] for wanted, name in names.items()}
                print(folder, "open" if held else "closed", history[:i + 1], heard, file=log)
            os.chdir("/story")
            if os.environ["SLEEPS"] == "yes":
                yield


def random_watches():
    """Writes what three watchers hear of random calls on a few names to /calls.log, for comparison with a run on Linux."""
    rng = random.Random(os.environ["SEED"])
    for folder in "/links/x", "/links/y":
        os.makedirs(folder)
    watchers = [Watcher() for _ in range(3)]
    calls = {
        "create": lambda: os.mknod(a), "link": lambda: os.link(a, b), "unlink": lambda: os.unlink(a), "rename": lambda: os.rename(a, b),
        "chmod": lambda: os.chmod(a, 0o600), "watch": lambda: os.stat(a) and w.add(a),
        "unwatch": lambda: libc.inotify_rm_watch(w.fd, rng.randrange(1, 2 + i // 50)),
    }
    with open("/calls.log", "w") as log:
        for i in range(1, 3001):
            a, b = (f"/links/{rng.choice('xy')}/{rng.choice('abc')}" for _ in "ab")
            call, w = rng.choice(list(calls) + ["link"]), rng.choice(watchers)
            try:
                result = calls[call]()
            except OSError:
                result = "failed"
            print(i, call, a, b, result, [sorted(each.events(), key=lambda event: event[0]) for each in watchers], file=log)
            if i % 300 == 0:
                yield


def watch_races():
    """Watches come and go while their files gain and lose names, and the guest sleeps."""
    os.mkdir("/links")
    done = threading.Event()

    def churn(rng):
        w = Watcher()
        while not done.is_set():
            a, b = (f"/links/{rng.choice('abcd')}" for _ in "ab")
            with contextlib.suppress(OSError):
                rng.choice([
                    lambda: write(a), lambda: os.link(a, b), lambda: os.link(a, b), lambda: os.unlink(a), lambda: os.rename(a, b), w.events,
                    lambda: libc.inotify_add_watch(w.fd, a.encode(), 0xfff | rng.choice([0, 1 << 31])),  # The last bit is IN_ONESHOT.
                ])()
            if rng.random() < 0.01:
                os.close(w.fd)
                w = Watcher()
        os.close(w.fd)

    free = os.statvfs("/").f_ffree
    threads = [threading.Thread(target=churn, args=[random.Random(seed)]) for seed in range(6)]
    for thread in threads:
        thread.start()
    for _ in range(5):
        time.sleep(0.2)
        yield
    done.set()
    for thread in threads:
        thread.join()
    for name in os.listdir("/links"):
        os.unlink("/links/" + name)
    yield
    equal(os.statvfs("/").f_ffree, free)


def removed_watch_of_a_deleted_name():
    """The deleted name by which a file is watched keeps no room once the watch or the file is gone."""
    free = free_bytes()
    watchers = {name: Watcher() for name in ("/unwatched", "/deleted")}
    for name, w in watchers.items():
        write(name + ".first", b"x" * (4 << 20))
        os.link(name + ".first", name)
        w.add(name + ".first")
        os.unlink(name + ".first")
    yield
    os.close(watchers["/unwatched"].fd)
    for name in watchers:
        os.unlink(name)
    yield
    assert free - free_bytes() < 1 << 20, "a deleted file still takes room"


def root_is_a_disk():
    """This is how psutil and Gradle find a local disk."""
    on_devices = [line.strip() for line in open("/proc/filesystems") if not line.startswith("nodev")]
    for _ in range(2):
        equal([line.split()[:3] for line in open("/proc/mounts") if line.split()[2] in on_devices], [["/dev/root", "/", "ext4"]])
        equal([line.split(" - ")[1].split()[0] for line in open("/proc/self/mountinfo") if line.split()[4] == "/"], ["ext4"])
        equal(subprocess.check_output(["stat", "-f", "-c", "%t", "/"]), b"ef53\n")
        yield


def counters():
    """No counter or clock falls in a sleep, and the processors are not idle in it."""
    def look():
        found = {f"clock {clock}": time.clock_gettime_ns(clock) for clock in range(8)}
        found.update({f"rusage {who} {i}": n for who in (0, -1) for i, n in enumerate(resource.getrusage(who))})
        found.update({f"times {i}": n for i, n in enumerate(os.times())})
        found["uptime"] = float(read("/proc/uptime").split()[0])
        for name in "net/dev", "net/snmp", "self/io":
            for i, line in enumerate(read("/proc/" + name).splitlines()):
                words = line.replace(b":", b" ").split()
                gauge = 9 if words[0] == b"Tcp" else None  # CurrEstab
                key = words[0] if name == "net/dev" else (words[0], i)
                found.update({f"{name} {key} {j}": int(word) for j, word in enumerate(words) if word.isdigit() and j != gauge})
        found["ticks"] = sum(map(int, read("/proc/stat").splitlines()[0].split()[1:]))
        return found

    sink = socket.socket(type=socket.SOCK_DGRAM)
    sink.bind(("", 0))
    for _ in range(3):
        for address in ("127.0.0.1", sink.getsockname()[1]), ("169.254.7.1", 9):
            for _ in range(50):
                sink.sendto(bytes(1000), address)
        subprocess.run(["true"], check=True)
        before = look()
        yield
        after = look()
        equal({name: (n, after[name]) for name, n in before.items() if after[name] < n}, {})
        awake = (time.monotonic_ns() - before["clock 1"]) / 1e9
        ticks = after["ticks"] - before["ticks"]
        assert ticks <= (100 * awake + 5) * os.cpu_count(), f"the processors counted {ticks} ticks in {awake} s of being awake"


def notice_of_a_wake():
    """As after a suspend, a timer is cancelled if it has asked to hear of steps of the wall clock."""
    ABSTIME, CANCEL_ON_SET = 1, 2
    next_year = struct.pack("4q", 0, 0, int(time.time()) + 365 * 86400, 0)

    def timer(flags):
        fd = libc.timerfd_create(time.CLOCK_REALTIME, os.O_NONBLOCK)
        equal(libc.timerfd_settime(fd, flags, next_year, None), 0)
        return fd

    asked, plain, relative = timer(ABSTIME | CANCEL_ON_SET), timer(ABSTIME), timer(CANCEL_ON_SET)
    poller = select.epoll()
    for fd in asked, plain, relative:
        poller.register(fd, select.EPOLLIN | select.EPOLLET)
    for _ in range(2):
        equal(poller.poll(0), [])
        yield
        equal(poller.poll(0), [(asked, select.EPOLLIN)])
        for code in errno.ECANCELED, errno.EAGAIN:
            with fails(code):
                os.read(asked, 8)


def sparse_files():
    with open("sparse", "wb", buffering=0) as f:
        for i in range(1, 20):
            os.pwrite(f.fileno(), b"x", i << 30)
    assert os.stat("sparse").st_blocks < 1000, "the holes are hidden"
    yield
    assert os.stat("sparse").st_blocks < 1000, "the holes are hidden"
    fd = os.open("sparse", os.O_RDONLY)
    equal((os.lseek(fd, 0, os.SEEK_DATA), os.lseek(fd, 1 << 30, os.SEEK_HOLE)), (1 << 30, (1 << 30) + 4096))
    subprocess.run(["cp", "sparse", "copy"], check=True)  # it is larger than the volume
    yield


def punch_hole():
    write("file", b"x" * (4 << 20))
    with open("file", "r+b") as f:
        mapped = mmap.mmap(f.fileno(), 0)
        equal(mapped[2 << 20], ord("x"))
    subprocess.run(["fallocate", "--punch-hole", "--offset=1", "--length=3MiB", "file"], check=True)
    want = b"x" + bytes(3 << 20) + b"x" * ((1 << 20) - 1)
    assert mapped[:] == want
    yield
    assert read("file") == want and os.stat("file").st_blocks * 512 < 2 << 20


def rename_onto_link():
    write("a")
    os.link("a", "b")
    os.rename("a", "b")
    equal((read("a"), read("b")), (b"data", b"data"))
    yield


def setuid():
    os.close(os.open("created", os.O_CREAT | os.O_WRONLY, 0o6755))
    equal(os.stat("created").st_mode, 0o106755)
    subprocess.run(["install", "-m4755", "-o100000", "/usr/bin/id", "id"], check=True)
    yield
    equal(subprocess.check_output(["./id", "-u"]), b"100000\n")
    os.chown("id", 1, 1)
    equal(os.stat("id").st_mode, 0o100755)
    yield


def cleared_setuid():
    changes = {"emptied": lambda name: write(name, b""), "truncated": lambda name: os.truncate(name, 1),
               "allocated": lambda name: os.posix_fallocate(os.open(name, os.O_RDWR), 0, 8192)}
    for name, change in changes.items():
        write(name)
        os.chmod(name, 0o6755)
        change(name)
    yield


def fsync_often():
    with open("log", "wb", buffering=0) as f:
        for _ in range(1000):
            f.write(b"line\n")
            os.fsync(f.fileno())
    yield
    equal(read("log"), b"line\n" * 1000)


def read_at_open():
    names = [str(i) for i in range(400)]
    for name in names:
        write(name, b"x" * 100_000)
    yield
    for name in names:
        os.close(os.open(name, os.O_RDONLY))
        os.truncate(name, 0)  # waits for reads that are under way


def stalled_disk():
    write("mapped", b"stalled!" * 100_000)
    yield
    with open("mapped", "r+b") as f:
        mapped = mmap.mmap(f.fileno(), 0)
    address, copy = ctypes.addressof(ctypes.c_char.from_buffer(mapped)), ctypes.create_string_buffer(8)
    # More threads than processors, so that gVisor tries to preempt those that wait. ctypes lets go of Python's lock.
    threads = [threading.Thread(target=ctypes.memmove, args=(copy, address, 8)) for _ in range(16)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    equal(copy.raw, b"stalled!")


def other_users():
    os.mkdir("shared")
    os.chown("shared", 0, 50)
    os.chmod("shared", 0o3777)
    write("shared/roots")
    os.chmod("shared/roots", 0o600)
    with user(1000):
        write("shared/mine")
        os.mkdir("shared/dir")
        fd = os.open("shared/mine", os.O_RDWR)
        os.chmod("shared/mine", 0)
    yield
    equal([(s.st_uid, s.st_gid) for s in map(os.stat, ("shared/mine", "shared/dir"))], [(1000, 50)] * 2)
    with user(1000):
        equal(os.read(fd, 9), b"data")
        with fails(errno.EACCES):
            read("shared/roots")
        with fails(errno.EPERM):
            os.unlink("shared/roots")


def renamed_folders():
    os.makedirs("a/b")
    os.makedirs("x/y")
    write("a/b/file")
    file, folder = os.open("a/b/file", os.O_RDONLY), os.open("a/b", os.O_RDONLY)
    names = [f"x/y/{i}" for i in range(2000)]
    for name in names:
        write(name)
    listing = os.scandir("x/y")
    seen = [next(listing).name for _ in range(10)]
    os.rename("a", "c")
    yield
    AT_FDCWD, RENAME_EXCHANGE = -100, 2
    equal(libc.renameat2(AT_FDCWD, b"c/b", AT_FDCWD, b"x/y", RENAME_EXCHANGE), 0)
    yield
    equal((os.readlink(f"/proc/self/fd/{file}"), os.listdir(folder)), (os.path.abspath("x/y/file"), ["file"]))
    equal(sorted(seen + [e.name for e in listing]), sorted(map(os.path.basename, names)))


def locks_and_watches():
    IN_MODIFY, IN_CREATE = 0x2, 0x100
    os.mkdir("watched")
    watch = libc.inotify_init()
    libc.inotify_add_watch(watch, b"watched", IN_CREATE | IN_MODIFY)
    os.mkdir("watched/before")
    flocked, ranged = open("flocked", "w"), open("ranged", "w")
    fcntl.flock(flocked, fcntl.LOCK_EX)
    fcntl.lockf(ranged, fcntl.LOCK_EX, 10, 10)
    waiting = blocked("flock", "flocked", "true")
    yield
    os.mkdir("watched/after")
    events, names = os.read(watch, 4096), []
    while events:
        size = struct.unpack_from("I", events, 12)[0]
        names.append(events[16:16 + size].rstrip(b"\0"))
        events = events[16 + size:]
    equal(names, [b"before", b"after"])
    lock = "import fcntl, sys; fcntl.lockf(open('ranged', 'a'), fcntl.LOCK_EX | fcntl.LOCK_NB, 1, int(sys.argv[1]))"
    equal([subprocess.run([sys.executable, "-c", lock, at], stderr=subprocess.DEVNULL).returncode for at in ("5", "15")], [0, 1])
    equal(waiting.poll(), None)
    flocked.close()
    equal(waiting.wait(), 0)


class Watcher:
    """An inotify instance that does not block."""
    MODIFY, ATTRIB, DELETE, DELETE_SELF, MOVE_SELF, IGNORED = 0x2, 0x4, 0x200, 0x400, 0x800, 0x8000

    def __init__(self):
        self.fd = libc.inotify_init1(os.O_NONBLOCK)

    def add(self, name):
        watch = libc.inotify_add_watch(self.fd, name.encode(), self.MODIFY | self.ATTRIB | self.DELETE | self.DELETE_SELF | self.MOVE_SELF)
        assert watch > 0, os.strerror(ctypes.get_errno())
        return watch

    def events(self):
        """Returns the watch and the mask of each event since the last call."""
        data, found = b"", []
        with contextlib.suppress(BlockingIOError):
            data = os.read(self.fd, 1 << 16)
        while data:
            watch, mask, _, size = struct.unpack_from("iIII", data)
            found.append((watch, mask))
            data = data[16 + size:]
        return found


def watched_files():
    """The files are outside the story's folder, where a snapshot would open them after each wake."""
    os.makedirs("/watched/a/b")
    os.mkdir("/watched/store")
    os.mkdir("/watched/empty")
    at = lambda name: "/watched/a/b/" + name
    stored = lambda name: "/watched/store/" + name
    w, watches = Watcher(), {}
    for name in ("written", "renamed", "deleted", "replaced", "left", "right", "linked", "known", "held", "gone", "unwatched"):
        write(at(name), name.encode())
        watches[name] = w.add(at(name))
    for name in ("linked", "known", "held", "gone", "unwatched"):
        os.link(at(name), stored(name))
    for name in ("known", "unwatched"):
        os.stat(stored(name))  # so that the sentry saves both names
    held, gone = os.open(stored("held"), os.O_RDWR), os.open(stored("gone"), os.O_RDWR)
    os.unlink(stored("gone"))
    empty = w.add("/watched/empty")
    w.events()
    yield
    yield  # saves the files that the last wake left unopened
    os.rename("/watched/a", "/watched/moved")
    at = lambda name: "/watched/moved/b/" + name

    def sees(name, mask):
        assert (watches[name], mask) in w.events(), f"no event {mask:#x} for {name}"

    write(at("written"), b"new")
    sees("written", w.MODIFY)
    os.rename(at("renamed"), at("renamed2"))
    sees("renamed", w.MOVE_SELF)
    write(at("renamed"), b"another")
    os.unlink(at("deleted"))
    sees("deleted", w.DELETE_SELF)
    old = os.open(at("replaced"), os.O_PATH)
    os.rename(at("written"), at("replaced"))
    equal(libc.renameat2(-100, at("left").encode(), -100, at("right").encode(), 2), 0)
    write(stored("linked"), b"through the store")
    sees("linked", w.MODIFY)
    os.unlink(at("known"))
    write(at("known"), b"another")
    os.pwrite(held, b"H", 0)
    sees("held", w.MODIFY)
    os.pwrite(gone, b"G", 0)
    os.rmdir("/watched/empty")
    assert (empty, w.IGNORED) in w.events()
    # The first name's dentry is evicted by the next save, and then the name goes.
    other_name = os.open(stored("unwatched"), os.O_PATH)
    libc.inotify_rm_watch(w.fd, watches["unwatched"])
    for _ in range(2):
        want = {"renamed2": b"renamed", "replaced": b"new", "left": b"right", "right": b"left",
                "linked": b"through the store", "held": b"Held", "gone": b"Gone"}
        equal({name: read(at(name)) for name in want}, want)
        equal((read(stored("known")), read(f"/proc/self/fd/{old}")), (b"known", b"replaced"))
        yield
    os.unlink(at("unwatched"))
    equal((read(f"/proc/self/fd/{other_name}"), os.fstat(other_name).st_nlink), (b"unwatched", 1))


def many_watches():
    """Half of the files have a second name, as pnpm gives them."""
    os.makedirs("/watched/store")
    names = [f"/watched/{i // 20}/file{i}" for i in range(int(os.environ["WATCHES"]))]
    for i, name in enumerate(names):
        os.makedirs(os.path.dirname(name), exist_ok=True)
        write(name)
        if i % 2:
            os.link(name, f"/watched/store/{i}")
    w = Watcher()
    for name in names:
        last = w.add(name)
    for _ in range(int(os.environ.get("SLEEPS", 1))):
        yield
    write(name)
    equal(w.events()[0], (last, w.MODIFY))


def template_sources(count):
    """Returns files of the template that have several pages, and that nothing here needs."""
    found = (os.path.join(folder, name) for folder, _, names in os.walk("/usr/share/perl") for name in names)
    found = sorted(name for name in found if not os.path.islink(name) and os.stat(name).st_size > 3 * 4096)
    assert len(found) >= count, f"the template has only {len(found)} such files"
    return found[:count]


def unchanged_files():
    """The test sees how much of its own disk each stay reads."""
    with open("/usr/bin/node", "rb") as f:
        held = mmap.mmap(f.fileno(), 0, prot=mmap.PROT_READ)
    for _ in range(2):
        subprocess.run(["node", "-e", "0"], check=True)
        equal(held[:], read("/usr/bin/node"))
        yield


def template_files():
    """Each way to change a file of the template is seen by every reader, at once and after a sleep."""
    def overwrite(name, flags=os.O_WRONLY):
        fd = os.open(name, flags)
        os.write(fd, b"changed")
        os.close(fd)

    def forge_times(name):
        before = os.stat(name)
        overwrite(name)
        os.utime(name, ns=(before.st_atime_ns, before.st_mtime_ns))

    def store(name):
        with open(name, "r+b") as f, mmap.mmap(f.fileno(), 0) as mapped:
            mapped[:7] = b"changed"

    def cut_and_grow(name):
        size = os.stat(name).st_size
        os.truncate(name, 10)
        os.truncate(name, size)

    def truncate_at_open(name):
        size = os.stat(name).st_size
        os.close(os.open(name, os.O_RDONLY | os.O_TRUNC))
        os.truncate(name, size)

    def through_a_link(name):
        os.link(name, name + ".link")
        overwrite(name + ".link")

    def rename_and_back(name):
        os.rename(name, name + ".away")
        overwrite(name + ".away")
        os.rename(name + ".away", name)

    def punch(name):
        subprocess.run(["fallocate", "--punch-hole", "--length=4096", name], check=True)

    changed = lambda old: b"changed" + old[7:]
    changes = [
        (overwrite, changed), (forge_times, changed), (store, changed), (through_a_link, changed), (rename_and_back, changed),
        (lambda name: overwrite(name, os.O_RDWR), changed),
        (lambda name: overwrite(name, os.O_WRONLY | os.O_APPEND), lambda old: old + b"changed"),
        (cut_and_grow, lambda old: old[:10].ljust(len(old), b"\0")),
        (truncate_at_open, lambda old: bytes(len(old))),
        (punch, lambda old: bytes(4096) + old[4096:]),
        (lambda name: os.chmod(name, 0o600), lambda old: old),
    ]
    names = iter(template_sources(3 * len(changes) + 4))
    readers, wanted = [], {}

    def hold(name):
        fd = os.open(name, os.O_RDONLY)
        maps = [mmap.mmap(fd, 0, flags, mmap.PROT_READ) for flags in (mmap.MAP_SHARED, mmap.MAP_PRIVATE)]
        readers.append((name, fd, maps))

    def check():
        for name, fd, maps in readers:
            assert os.pread(fd, 1 << 24, 0) == wanted[name], f"a descriptor of {name} reads other data"
            for mapped in maps:
                assert mapped[:] == wanted[name][:len(mapped)], f"a mapping of {name} has other data"
                os.pwrite(scratch, mapped, 0)  # so that the sentry maps it too
                assert os.pread(scratch, len(mapped), 0) == mapped[:], f"the sentry's mapping of {name} has other data"

    scratch = os.open("/tmp", os.O_TMPFILE | os.O_RDWR)
    later = []
    for change, result in changes:
        held, unheld, held_through_a_sleep = next(names), next(names), next(names)
        wanted.update({name: read(name) for name in (held, unheld, held_through_a_sleep)})
        hold(held)
        hold(held_through_a_sleep)
        check()
        for name in (held, unheld):
            change(name)
            wanted[name] = result(wanted[name])
        check()
        later.append((held_through_a_sleep, change, result))

    # A private copy of a page outlives the move, and names lead to whatever has them now.
    copied, replaced, left, right = names
    wanted.update({name: read(name) for name in (copied, replaced, left, right)})
    with open(copied, "rb") as f:
        private = mmap.mmap(f.fileno(), 0, mmap.MAP_PRIVATE)
    private[4096:4100] = b"mine"
    overwrite(copied)
    wanted[copied] = changed(wanted[copied])
    old, before, was = os.open(replaced, os.O_RDONLY), os.stat(replaced), wanted[replaced]
    os.unlink(replaced)
    wanted[replaced] = changed(was)
    write(replaced, wanted[replaced])
    os.utime(replaced, ns=(before.st_atime_ns, before.st_mtime_ns))
    equal(libc.renameat2(-100, left.encode(), -100, right.encode(), 2), 0)
    wanted[left], wanted[right] = wanted[right], wanted[left]
    yield
    check()
    for name, change, result in later:
        change(name)
        wanted[name] = result(wanted[name])
    for _ in range(2):
        check()
        equal([name for name in wanted if read(name) != wanted[name]], [])
        equal((private[4096:4100], os.pread(old, 1 << 24, 0) == was), (b"mine", True))
        yield


def template_races():
    """Once a write has returned, no mapping has the template's page, though another open may still be moving the file."""
    failures = []
    threading.excepthook = lambda e: failures.append(traceback.format_exception(e.exc_value))

    def race(name, mapped, at, start):
        start.wait()
        fd = os.open(name, os.O_WRONLY)
        os.pwrite(fd, b"\1", at)
        equal(mapped[at], 1)
        os.close(fd)

    for name in template_sources(100):
        with open(name, "rb") as f:
            mapped = mmap.mmap(f.fileno(), 0, prot=mmap.PROT_READ)
        assert 1 not in mapped[:4]
        start = threading.Barrier(4)
        threads = [threading.Thread(target=race, args=(name, mapped, at, start)) for at in range(4)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
    equal(failures, [])
    yield


def races():
    """Threads open, link, replace and delete the same few files, and go on through each save."""
    os.mkdir("/races")
    failures, stop = [], threading.Event()

    def race(rng):
        held = []
        while not stop.is_set():
            a, b = (f"/races/{rng.randrange(3)}" for _ in "ab")
            with contextlib.suppress(FileNotFoundError, FileExistsError):
                match rng.randrange(5):
                    case 0: os.unlink(a)
                    case 1: os.rename(a, b)
                    case 2: os.link(a, b)
                    case 3: held.append(os.open(a, os.O_RDONLY))
                    case 4:
                        held.append(os.open("/races", os.O_TMPFILE | os.O_RDWR))
                        os.write(held[-1], b"%d" % os.fstat(held[-1]).st_ino)
                        link_fd(held[-1], a)
            if len(held) > 20:
                fd = held.pop(0)
                equal(os.pread(fd, 99, 0), b"%d" % os.fstat(fd).st_ino)
                os.close(fd)

    threading.excepthook = lambda e: failures.append(traceback.format_exception(e.exc_value))
    threads = [threading.Thread(target=race, args=[random.Random()]) for _ in range(6)]
    for thread in threads:
        thread.start()
    for _ in range(10):
        time.sleep(0.1)
        yield
    stop.set()
    for thread in threads:
        thread.join()
    equal(failures, [])


def random_calls():
    """Writes what each call gave to /calls.log, for comparison with a run on Linux."""
    rng = random.Random(os.environ["SEED"])
    held = [os.open(".", os.O_RDONLY)]

    def describe(s):
        return oct(s.st_mode), s.st_uid, s.st_gid, s.st_nlink, 0 if stat.S_ISDIR(s.st_mode) else s.st_size

    def hold(name, flags):
        held.append(os.open(name, flags | os.O_NONBLOCK, 0o644))
        if len(held) > 12:
            os.close(held.pop(0))

    calls = {
        "create": lambda: hold(a, os.O_RDWR | os.O_CREAT),
        "open": lambda: hold(a, os.O_RDONLY),
        "tmpfile": lambda: hold(a, os.O_RDWR | os.O_TMPFILE),
        "mkdir": lambda: os.mkdir(a),
        "mkfifo": lambda: os.mkfifo(a),
        "symlink": lambda: os.symlink(b, a),
        "link": lambda: os.link(a, b),
        "unlink": lambda: os.unlink(a),
        "rmdir": lambda: os.rmdir(a),
        "rmtree": lambda: shutil.rmtree(a) if stat.S_ISDIR(os.lstat(a).st_mode) else None,
        "rename": lambda: os.rename(a, b),
        "exchange": lambda: libc.renameat2(-100, a.encode(), -100, b.encode(), 2),
        "truncate": lambda: os.truncate(a, n),
        "chmod": lambda: os.chmod(a, n & 0o1777),
        "chown": lambda: os.lchown(a, n, n + 1),
        "setxattr": lambda: os.setxattr(a, "user.a", b"%d" % n),
        "getxattr": lambda: os.getxattr(a, "user.a"),
        "list": lambda: sorted(os.listdir(a)),
        "stat": lambda: describe(os.lstat(a)),
        "fstat": lambda: describe(os.fstat(fd)),
        "write": lambda: os.pwrite(fd, b"%d" % n, n % 20),
        "read": lambda: os.pread(fd, 30, 0),
    }
    with open("/calls.log", "w") as log:
        for i in range(1, 6001):
            a, b = ("/".join(rng.choices("abcde", k=rng.choice([1, 1, 1, 2]))) for _ in "ab")
            call, fd, n = rng.choice(list(calls) + ["unlink", "create", "create", "link", "link"]), rng.choice(held), rng.randrange(10000)
            try:
                result = calls[call]()
            except OSError:
                result = "failed"  # where two errors apply, gVisor and Linux may pick different ones
            print(i, call, a, b, n, result, file=log)
            if i % 500 == 0:
                yield


def fields(s):
    return {k: getattr(s, k) for k in dir(s) if k.startswith("st_")}


def snapshot():
    """Opens no file, because closing one would drop our locks on it."""
    found = {".": fields(os.lstat("."))}
    for folder, folders, files in os.walk("."):
        found[folder + "/"] = {"names": folders + files}
        found.update({f"{folder}/{name}": fields(os.lstat(f"{folder}/{name}")) for name in folders + files})
    for fd in os.listdir("/proc/self/fd"):
        with contextlib.suppress(FileNotFoundError):
            if (target := os.readlink(f"/proc/self/fd/{fd}")).startswith(("/story", "/tmp")):
                found[f"fd {fd} {target}"] = fields(os.fstat(int(fd)))
    return found


def tell(name):
    for _ in globals()[name]():
        before = snapshot()
        yield "sleep"
        after = snapshot()
        equal(after.keys() ^ before.keys(), set())
        equal({(p, k): (v, after[p][k]) for p in before for k, v in before[p].items() if after[p][k] != v}, {})
    yield "done"


def serve(steps):
    server = socket.create_server(("", 8080))
    while True:
        with server.accept()[0] as conn:
            try:
                if not conn.recv(1):  # nobody asked for a step
                    continue
            except ConnectionError:
                continue
            try:
                answer = next(steps)
            except Exception:
                answer = traceback.format_exc()
            conn.sendall(answer.encode())


folder = sys.argv[2] if sys.argv[2:] else "/story"
os.mkdir(folder)
os.chdir(folder)
if sys.argv[2:]:
    for _ in globals()[sys.argv[1]]():
        pass
else:
    serve(tell(sys.argv[1]))
