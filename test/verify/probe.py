#!/usr/bin/env python3
"""Uses Torpor as a client would, from the contract alone. Run as root, after `make build rootfs`:

    probe.py FOLDER [one] [three] [four] [crashes] [disks] [store]

It prints each claim that it tests, and writes all that it sent and got to FOLDER/record.jsonl.
"""
import glob, http.client, json, os, random, re, shutil, signal, socket, subprocess, sys, threading, time, traceback, uuid
from types import SimpleNamespace
from urllib.parse import urlsplit

HERE = os.path.dirname(os.path.abspath(__file__))
sys.path.append(HERE + "/features")
from rig import leave_the_network

leave_the_network()
REPO, WORK = os.path.dirname(os.path.dirname(HERE)), os.path.abspath(sys.argv[1])
TORPOR = WORK + "/install/torpor"
os.mkdir(WORK, 0o700)
shutil.copytree(REPO + "/bin", WORK + "/install", symlinks=True)
record, failures, claims = open(WORK + "/record.jsonl", "w", buffering=1), [], []


def claim(what, ok, seen=""):
    print("ok  " if ok else "FAIL", what, "" if ok else f"{seen!r:.900}", flush=True)
    claims.append(what)
    if not ok:
        failures.append(what)


def sh(*argv, **options):
    return subprocess.run(argv, capture_output=True, text=True, timeout=300, **options)


def spawn(f, *args):
    t = threading.Thread(target=f, args=args, daemon=True)
    t.start()
    return t


def birth(pid):
    """Returns a live process's name and start time. A pid alone is soon used again."""
    try:
        name, _, rest = open(f"/proc/{pid}/stat").read().partition("(")[2].rpartition(")")
    except OSError:
        return None
    return (name, rest.split()[19]) if rest.split()[0] != "Z" else None


def alive(pid):
    return birth(pid) is not None


def until(test, seconds=60):
    end = time.time() + seconds
    while not test() and time.time() < end:
        time.sleep(0.1)
    return test()


class Cluster:
    def __init__(self, name, *flags):
        self.dir = f"{WORK}/{name} {'long' * 25}"
        with socket.create_server(("127.0.0.1", 0)) as s:
            self.flags = [*flags, "--deny-egress", "0.0.0.0/0,::/0", "--port", str(20000 + s.getsockname()[1] % 10000)]
        self.up()

    def up(self):
        self.main = subprocess.Popen([TORPOR, "up", "--dir", os.path.basename(self.dir), *self.flags], cwd=WORK, start_new_session=True, stderr=open(self.dir + ".log", "a"))
        path = self.dir + "/cluster.json"
        assert until(lambda: os.path.exists(path) and all(alive(p["pid"]) for p in self.processes()), 180), "it did not start"
        info = json.load(open(path))
        self.token, self.routers, self.host = info["token"], info["routers"], info.get("host", "127.0.0.1")
        claim("cluster.json is private, and means that it serves",
              os.stat(path).st_mode & 0o777 == 0o600 and all(self.do("GET", "/v1/nodes", via=r).status == 200 for r in self.routers))

    def processes(self):
        return json.load(open(self.dir + "/cluster.json"))["processes"]

    def process(self, name):
        return next(p for p in self.processes() if p["name"] == name)

    def others(self, node):
        return [r for r in self.routers if r != self.process(node)["router"]]

    def kill(self, name):
        pid = self.process(name)["pid"]
        os.kill(pid, signal.SIGKILL)
        until(lambda: not alive(pid))

    def restart(self, name):
        p = self.process(name)
        child = subprocess.Popen(p["argv"], env={}, cwd="/", stderr=open(f"{self.dir}-{name}.log", "a"), start_new_session=True)
        spawn(child.wait)
        back = until(lambda: self.process(name)["pid"] == child.pid and (not p.get("router") or self.do("GET", "/v1/nodes", via=p["router"]).status == 200))
        claim(f"{name} comes back by its argv, with no environment", back)

    def link(self, name, state):
        sh("ip", "-n", self.process(name)["netns"], "link", "set", "eth0", state).check_returncode()

    def stop(self):
        processes = self.processes()
        groups = {line.split(":")[2] for pid in self.descendants() for line in sh("cat", f"/proc/{pid}/cgroup").stdout.split() if "/torpor-" in line and "torpor-host" not in line}
        family = {pid: born for pid in self.descendants() if (born := birth(pid))}
        os.killpg(self.main.pid, signal.SIGINT)  # as Ctrl-C does
        claim("SIGINT stops it with status 0", self.main.wait(200) == 0)
        now = {pid: birth(pid) for pid in family}
        left = [(pid, born) for pid, born in family.items() if now[pid] and now[pid][1] == born[1]]
        print("    pids that others have taken since:", [(family[pid], b) for pid, b in now.items() if b and b[1] != family[pid][1]], "of", len(family))
        left += [p["netns"] for p in processes if p.get("netns") and os.path.exists("/run/netns/" + p["netns"])]
        left += [line for line in open("/proc/mounts") if WORK in line]
        left += [d for g in groups for d in glob.glob("/sys/fs/cgroup/*" + g)]
        left += [line for line in sh("ip", "-o", "addr").stdout.splitlines() if self.host != "127.0.0.1" and f" {self.host}/" in line]
        claim("and leaves no process, namespace, bridge, mount or cgroup", not left, left)

    def descendants(self):
        pids = [p["pid"] for p in self.processes()]
        for pid in pids:
            pids += map(int, sh("cat", "/dev/null", *glob.glob(f"/proc/{pid}/task/*/children")).stdout.split())
        return pids

    def cli(self, *args):
        return sh(TORPOR, *args, cwd=REPO, env={"TORPOR_URL": self.routers[0], "TORPOR_TOKEN": self.token})

    def template(self, name, *flags):
        r = self.cli("template", "create", name, "--rootfs", "build/rootfs.tar", "--copy", HERE + "/guest.js:/guest.js", *flags, "--", "node", "/guest.js")
        assert r.returncode == 0, r

    def do(self, method, path, body=None, via=None, stream=False, **headers):
        via = via or random.choice(self.routers)
        headers = {k.replace("_", "-"): str(v) for k, v in headers.items()}
        r = SimpleNamespace(method=method, path=path, via=via, sent=time.time(), asked=headers, status=0, h={}, body=b"")
        try:
            c = http.client.HTTPConnection(urlsplit(via).netloc, timeout=90)
            c.connect()
            sock = c.sock
            c.request(method, path, body, {"Authorization": "Bearer " + self.token, **headers})
            resp = c.getresponse()
            r.h = {k.lower().removeprefix("torpor-"): int(v) if v.isdigit() else v for k, v in resp.getheaders()}
            r.body, r.status = b"" if stream else resp.read(), resp.status
        except (OSError, http.client.HTTPException) as e:
            r.body = repr(e).encode()
        r.took, r.error = time.time() - r.sent, r.h.get("error")
        record.write(json.dumps({**vars(r), "body": r.body[:300].decode("latin1")}) + "\n")
        r.json = lambda: json.loads(r.body)
        if stream and r.status:
            r.resp, r.sock = resp, sock
        return r

    def actor(self, template):
        id = uuid.uuid4().hex[:8]
        r = self.do("PUT", "/v1/actors/" + id, json.dumps({"template": template}))
        assert r.status == 201, r
        base = "/v1/actors/" + id
        return SimpleNamespace(
            id=id, call=lambda path="/", body=None, method="POST", **h: self.do(method, base + "/http" + path, body, **h),
            post=lambda path, **h: self.do("POST", base + path, **h), get=lambda **h: self.do("GET", base, **h).json())


class Witness:
    """A TCP server outside the sandbox."""

    def __init__(self, host):
        self.socket, self.lines = socket.create_server((host, 0)), []
        self.port = self.socket.getsockname()[1]
        spawn(self.accept)

    def accept(self):
        while True:
            spawn(self.serve, self.socket.accept()[0])

    def serve(self, s):
        try:
            s.sendall(b"welcome")
            self.lines.extend(line.decode().split() for line in s.makefile("rb"))
        except OSError:
            pass


def websocket(a, **h):
    return a.call("/ws", method="GET", stream=True, Connection="Upgrade", Upgrade="websocket",
                  Sec_WebSocket_Key="dGhlIHNhbXBsZSBub25jZQ==", Sec_WebSocket_Version=13, **h)


def chat(ws):
    try:
        ws.sock.sendall(b"\x81\x81\0\0\0\0x")
        return int(ws.sock.recv(99)[2:] or 0)
    except ConnectionError:
        return 0


def follow(sse):
    sse.ticks, sse.end = [], None

    def read():
        try:
            text = b""
            while more := sse.resp.read1():
                *events, text = (text + more).split(b"\n\n")
                sse.ticks += [tuple(map(int, e.split()[1:])) for e in events]
            sse.end = "whole"
        except (OSError, http.client.HTTPException):
            sse.end = "broken"
    spawn(read)
    return sse


def readme(c):
    token = sh(TORPOR, "secret", "token", "--secret-file", c.dir + "/secret").stdout.strip()
    runs = [c.cli(*line.split()) for line in (
        "template create notebook --rootfs build/rootfs.tar --copy examples/notebook/notebook.py:/notebook.py -- python3 /notebook.py",
        "actor create ada --template notebook", "actor call ada --data hello", "actor pause ada --drop", "status")]
    runs.append(sh("curl", "-i", "-H", "Authorization: Bearer " + token, c.routers[0] + "/v1/actors/ada/http/", "-d", "again"))
    claim("the README's commands work", not any(r.returncode for r in runs) and "count=2" in runs[-1].stdout and "From: remote" in runs[-1].stdout, runs)


def edges(c):
    a = c.actor("plain")
    s = a.get()
    claim("a new actor has every field", s.keys() >= set("id template state node epoch checkpoint rollbacks lost in_part".split()) and s["lost"] == s["in_part"] == [] and s["state"] == "asleep", s)
    r = a.post("/pause")
    claim("one that never ran can be paused", r.status == 200 and "checkpoint" in r.json() and r.h.get("rollbacks") == 0, r)
    claim("its first wake is from the template", (r := a.call()).h.get("woke-from") == "template", r)
    for path in "/a%2Fb//c/../d?x=%20&x=2;y", "/", "/pause", "/?":
        claim(f"the path {path} arrives as sent", (r := a.call(path)).status == 200 and r.json()["url"] == path, r)
    for method in "HEAD", "OPTIONS", "PATCH", "DELETE", "PROPFIND":
        claim(f"{method} is passed on", (r := a.call(method=method)).status == 200 and "seq" in r.h, r)
    claim("a chunked body arrives", (r := a.call(body=iter([b"x" * 70000] * 3))).json()["size"] == 210000, r)
    claim("Expect: 100-continue works", (r := a.call(body=b"abc", Expect="100-continue")).json()["size"] == 3, r)
    claim("the token is nowhere in the guest's request", c.token not in r.body.decode(), r)
    claim("an id of 128 bytes is taken, and 129 refused", [a.call(Idempotency_Key="k" * n).status for n in (128, 129)] == [200, 400])
    claim("a wait of 5m is taken", a.call(Torpor_Wait="5m").status == 200)
    claim("bad waits are refused", [a.call(Torpor_Wait=w).error for w in ("301s", "-1s", "soon")] == ["bad_request"] * 3)
    claim("a wait of 0s reaches a running actor", (r := a.call(Torpor_Wait="0s")).status == 200, r)
    for path, method in ("/bytes?n=65536", "POST"), ("/bytes?n=0&status=204", "POST"), ("/bytes?n=9&status=503", "POST"), ("/bytes?n=9", "HEAD"):
        first = a.call(path, method=method, Idempotency_Key=method + path)
        a.post("/pause?drop=true")
        r = a.call(path, method=method, Idempotency_Key=method + path)
        claim(f"{method} {path} is replayed after a pause, with its first headers",
              r.h.get("replayed") == "true" and (r.status, r.body) == (first.status, first.body) and first.h.items() <= r.h.items(), (first.h, r.h))
    big = [a.call("/bytes?n=30000000", Idempotency_Key="big") for _ in "12"]
    claim("a large answer comes whole, and its repeat is already_ran", len(big[0].body) == 30000000 and big[1].error == "already_ran", big[1])
    claim("another query is key_reused", (r := a.call("/bytes?n=1", Idempotency_Key="big")).error == "key_reused", r)
    ws = websocket(a, Idempotency_Key="ws")
    claim("a WebSocket's 101 has the runtime's headers", ws.status == 101 and ws.h.keys() >= {"epoch", "seq", "rollbacks", "node"} and chat(ws), ws)
    claim("its repeat is not delivered", (r := websocket(a, Idempotency_Key="ws")).error == "already_ran", r)
    n = chat(ws)
    r = a.post("/pause?drop=true", Torpor_Wait="1s")
    claim("a pause cuts it, and holds its work", r.status == 200 and not chat(ws) and a.call().json()["n"] == n + 1 and a.get()["rollbacks"] == 0, r)
    r = follow(a.call("/sse?n=5", stream=True, Torpor_Durable="true"))
    claim("a durable stream is saved before it begins", r.h["checkpoint"] >= r.h["epoch"] and until(lambda: r.end) == "whole" and len(r.ticks) == 5, r)
    slow = spawn(a.call, "/?sleep=3000")
    time.sleep(1)
    r = a.post("/pause", Torpor_Wait="500ms")
    claim("a pause behind a slow request is refused in time", r.error == "not_delivered" and r.took < 1.5, r)
    slow.join()
    for method, path, body, want in (
            ("PUT", "/v1/actors/Bad", '{"template":"plain"}', 400), ("PUT", "/v1/actors/" + "a" * 64, '{"template":"plain"}', 400),
            ("PUT", "/v1/actors/x", "{", 400), ("PUT", "/v1/actors/x", '{"template":"none"}', 404), ("GET", "/v1/actors?limit=x", None, 400),
            ("POST", f"/v1/actors/{a.id}/resume?node=none", None, 404), ("POST", "/v1/actors/none/pause", None, 404), ("GET", "/v1/none", None, 404),
            ("DELETE", "/v1/templates/plain", None, 409)):
        r = c.do(method, path, body)
        claim(f"{method} {path:.40} is a problem", r.status in (want, 400) and r.error and r.h["content-type"] == "application/problem+json", r)
    claim("/healthz needs no token, and /metrics does", [c.do("GET", p, Authorization="").status for p in ("/healthz", "/metrics")] == [200, 401])


def egress(c):
    own = c.host if c.host != "127.0.0.1" else sh("hostname", "-I").stdout.split()[0]
    allowed, barred, local = Witness(own), Witness(own), Witness("127.0.0.1")
    c.template("out", "--allow-egress", f"{own}:{allowed.port}", "--allow-egress", f"localhost:{local.port}", "--allow-egress", f"127.0.0.1:{local.port}")
    a, closed = c.actor("out"), c.actor("plain")
    dial = lambda a, host, port: a.call(f"/dial?host={host}&port={port}").json()
    for _ in "12":
        claim("a guest reaches the host's own address if allowed", (r := dial(a, own, allowed.port)) == "welcome", r)
        a.post("/pause?drop=true")
    if not c.processes()[0].get("netns"):
        claim("and the host's loopback, at the documented address", (r := dial(a, "169.254.7.1", local.port)) == "welcome", r)
    router = urlsplit(c.routers[0])
    tries = [dial(*t) for t in ((a, own, barred.port), (closed, own, allowed.port), (closed, "169.254.7.1", local.port),
                                (a, "169.254.7.1", router.port), (a, router.hostname, router.port), (a, "example.com", 80))]
    claim("and nothing else", all(t.startswith("E") for t in tries) and not barred.lines, tries)
    c.witness = allowed


def unreadable(c):
    a, store = c.actor("plain"), c.processes()[0]["dir"] + "/store/packs"  # The node holds the store's own folder open.
    for _ in "12":
        a.call()
        a.post("/pause?drop=true")
    os.rename(store, store + ".away")
    r = a.call(Torpor_Wait="2s", Idempotency_Key="k")
    shutil.rmtree(store, ignore_errors=True)
    os.rename(store + ".away", store)
    claim("while its checkpoint cannot be read, an actor waits", r.error == "not_delivered" and r.took < 3, r)
    claim("and then it wakes whole", (r := a.call(Idempotency_Key="k")).status == 200 and r.json()["n"] == 3 and r.h["rollbacks"] == 0, r)


def streams_across_a_kill(c):
    a = c.actor("plain")
    node = a.call(Torpor_Durable="true").h["node"]
    via = (c.others(node) or c.routers)[0]
    ws, sse = websocket(a, via=via, Idempotency_Key="ws"), follow(a.call("/sse", stream=True, via=via))
    time.sleep(0.5)
    seen, node = chat(ws), ws.h["node"]
    c.kill(node)
    claim("a kill breaks SSE off, and ends a WebSocket", until(lambda: sse.end, 15) == "broken" and not chat(ws), sse.end)
    if len(c.routers) == 1:
        c.restart(node)
    r = a.call(via=via, Torpor_Wait="30s")
    claim("the streams' lost work is counted, in a higher epoch", r.h["epoch"] > sse.h["epoch"] and r.h["rollbacks"] == 1, (seen, r))
    claim("the WebSocket's id is spent", (r := websocket(a, via=via, Idempotency_Key="ws")).error == "rolled_back", r)
    if len(c.routers) > 1:
        c.restart(node)


def cut_off(c):
    a = c.actor("out")
    first = a.call(f"/beacon?host={c.host}&port={c.witness.port}&hold=2m")
    node = first.h["node"]
    via = c.others(node)[0]
    sse, ws, owed = follow(a.call("/sse", stream=True, via=via)), websocket(a, via=via), []
    slow = spawn(lambda: owed.append(a.call("/?sleep=2000", via=via, Idempotency_Key="owed")))
    time.sleep(0.7)
    c.link(node, "down")
    short = a.call(via=c.others(node)[1], Torpor_Wait="1s")
    claim("with its node cut off, a request is refused within 1 s of its wait", short.status in (503, 504) and short.took < 2, short)
    r = a.call(via=via, Torpor_Wait="30s", Torpor_Durable="true")
    claim("the actor resumes elsewhere", r.status == 200 and r.h["node"] != node and r.h["rollbacks"] == 1, r)
    claim("its old streams end without waiting for the node", until(lambda: sse.end, 5) == "broken" and not chat(ws), sse.end)
    c.link(node, "up")
    slow.join()
    claim("the answer that it owed does not get out", owed[0].error in ("interrupted", "unconfirmed"), owed)
    claim("and that id is rolled_back", (again := a.call("/?sleep=2000", via=via, Idempotency_Key="owed")).error == "rolled_back", again)
    claim("the node rejoins, and takes the actor", until(lambda: a.post("/resume?node=" + node, via=via).status < 300) and a.call().h["node"] == node)
    made = [int(line[1]) for line in c.witness.lines if len(line) == 2] + [at for _, at in sse.ticks]
    claim("nothing made after the takeover reached the witness or the stream", made and max(made) < r.json()["now"], (max(made), r.json()["now"]))
    a.post("/pause")


def warm_under_faults(c):
    c.template("warm", "--warm")
    actors, log, done = [c.actor("warm") for _ in range(4)], [], threading.Event()

    def client():
        while not done.wait(0.02):
            if random.random() < 0.02:  # a new clone, in the midst of a fault
                try:
                    actors.append(c.actor("warm"))
                except AssertionError:
                    pass
            a, key, durable = random.choice(actors[-10:]), uuid.uuid4().hex, str(random.random() < 0.2).lower()
            for _ in range(3):
                log.append((a, key, r := a.call(Idempotency_Key=key, Torpor_Wait="3s", Torpor_Durable=durable, via=random.choice(reachable))))
                if r.status not in (0, 503, 504):
                    break
            if random.random() < 0.1:
                a.post("/pause?drop=true", Torpor_Wait="3s", via=random.choice(reachable))

    reachable, struck = c.routers, []
    clients = [spawn(client) for _ in range(12)]
    for i, cut in (1, False), (2, True), (3, False):
        time.sleep(5)
        victims, start = [f"node-{i}", f"registry-{i}", f"store-{i + 1}"], time.time()
        reachable = c.others(victims[0])
        for name in victims:
            c.link(name, "down") if cut else c.kill(name)
        time.sleep(10)
        served = sum(r.status == 200 and r.sent > start for _, _, r in list(log))
        claim(f"it serves with one of each kind {'cut off' if cut else 'dead'}", served > 0)
        for name in victims:
            c.link(name, "up") if cut else c.restart(name)
        struck.append((c.process(victims[0])["router"], start, time.time()))
        time.sleep(2)
        reachable = c.routers
    done.set()
    [t.join() for t in clients]

    spared = [r for _, _, r in log if not any(via == r.via and r.sent < end and start < r.sent + r.took for via, start, end in struck)]
    bad = [r for r in spared if r.status == 0 or r.status == 503 and r.took > 4]
    claim("no sound router dropped a request, or refused one late", not bad, bad)
    randoms = [r.json()["random"] for _, _, r in log if r.status == 200 and "replayed" not in r.h]
    claim("the kernel's random bytes never repeat among clones", len(set(randoms)) == len(randoms))
    wrong, lost = [], 0
    for a in actors:
        a.post("/pause?drop=true", Torpor_Wait="60s")
        last = a.call("/notes", Torpor_Wait="60s")
        notes, s, mine = last.json()["notes"], a.get(), [(k, r) for b, k, r in log if b is a]
        if notes != last.json()["file"] or len(set(notes)) != len(notes) or set(notes[:-1]) - {k for k, _ in mine}:
            wrong.append(("memory and file differ, or hold an id twice, or another's", a.id))
        for key, r in mine:
            if r.status == 200:
                listed = any(l["first_seq"] <= r.h["seq"] <= l["last_seq"] for l in s["lost"])
                lost += listed
                safe = any(o.status == 200 and o.h["rollbacks"] == r.h["rollbacks"] and o.h["checkpoint"] >= r.h["epoch"] for _, o in mine)
                if (key in notes) == listed or listed and (safe or r.h["rollbacks"] == s["rollbacks"]) or not listed and notes[r.json()["n"] - 1] != key:
                    wrong.append(r)
            elif key in notes and (r.status == 410 or all(o.status == 503 for k, o in mine if k == key)):
                wrong.append(r)
    claim(f"{len(actors)} warm clones hold just what their answers said ({len(log)} requests, {len(randoms)} answers, {lost} lost)", not wrong and lost, wrong)


def stock_servers(c):
    for i, bind in enumerate(("0.0.0.0", "::", "127.0.0.1", "::1")):
        r = c.cli("template", "create", f"stock{i}", "--rootfs", "build/rootfs.tar", "--", "python3", "-m", "http.server", "8080", "--bind", bind)
        if r.returncode == 0:
            a = c.actor(f"stock{i}")
            a.call("/", method="GET"), a.post("/pause?drop=true")
            r = a.call("/etc/passwd", method="GET")
        claim(f"python3 -m http.server on {bind} is a guest", getattr(r, "status", 0) == 200, r)


def slow_clients(c):
    a = c.actor("plain")
    deaf = a.call("/bytes?n=100000000", stream=True)
    with socket.create_connection(urlsplit(c.routers[0]).netloc.split(":")) as mute:
        mute.sendall(f"POST /v1/actors/{a.id}/http/ HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {c.token}\r\nContent-Length: 9\r\n\r\nhalf".encode())
        claim("a client that does not read, and one that does not write, block no other", (r := a.call(via=c.routers[0], Torpor_Wait="5s")).status == 200, r)
        claim("nor a pause", (r := a.post("/pause", Torpor_Wait="1s")).status == 200, r)
    claim("half a request is not delivered", (r := a.call()).json()["n"] == 3 and deaf.status == 200, r)
    sse = follow(a.call("/sse", stream=True))
    claim("a deletion breaks a stream off", c.do("DELETE", "/v1/actors/" + a.id).status == 204 and until(lambda: sse.end, 5) == "broken", sse.end)


def outages(c):
    for role, n, sig in ("registry", 2, signal.SIGSTOP), ("registry", 3, signal.SIGKILL), ("store", 4, signal.SIGSTOP), ("store", 2, signal.SIGKILL):
        busy, held, cold, out = c.actor("plain"), c.actor("plain"), c.actor("plain"), {}
        cold.call(), cold.post("/pause?drop=true"), busy.call("/?hold=1m"), held.call("/?hold=1m")
        ws = websocket(busy)
        victims = [p for p in c.processes() if p["role"] == role][:n]
        for p in victims:
            os.kill(p["pid"], sig)
        time.sleep(0.5)
        calls = {"a request": lambda: busy.call(Torpor_Wait="2s", Idempotency_Key="unrecorded"), "a wake": lambda: cold.call(Torpor_Wait="2s"),
                 "a pause": lambda: held.post("/pause", Torpor_Wait="2s"), "a resume": lambda: cold.post("/resume", Torpor_Wait="2s")}
        threads = [spawn(lambda k=k: out.update({k: calls[k]()})) for k in calls]
        time.sleep(12)
        back = time.time()
        for p in victims:
            os.kill(p["pid"], signal.SIGCONT) if sig == signal.SIGSTOP else c.restart(p["name"])
        [t.join() for t in threads]
        if (role, n) == ("store", 4):
            claim("with no store server to read from, a dropped actor waits", out["a wake"].error == "not_delivered", out["a wake"])
            # Torpor-Wait bounds only the delivery. No answer may leave until the store has recorded the request's id.
            r = out.pop("a request")
            again = busy.call(Idempotency_Key="unrecorded", Torpor_Wait="30s")
            if r.error == "not_delivered":
                claim("with no store server, a request is refused on time", r.took < 3 and again.status == 200 and "replayed" not in again.h, (r, again))
            else:
                claim("with no store server, a request is delivered on time, and its repeat is replayed",
                      again.h.get("replayed") == "true" and again.json()["now"] / 1000 - r.sent < 3, (r, again))
                answered = r.status == 200 and back < r.sent + r.took < back + 3
                claim(f"it is answered as soon as the store is back and no sooner, or gets `unconfirmed` within 15 s ({r.status})",
                      answered or r.error == "unconfirmed" and r.took < 15, r)
        for k, r in out.items():
            claim(f"{sig.name} of {n} {role} processes: {k} ends on time ({r.status})", r.status in (200, 204, 503, 504) and r.took < 3, r)
        claim("a WebSocket outlasts that", chat(ws))
        ws.resp.close(), ws.sock.close()
        after = [a.post("/pause", Torpor_Wait="30s") for a in (busy, held, cold)]
        claim("and nothing is lost", all(r.status == 200 and r.h["rollbacks"] == 0 for r in after), after)


def bounded_wait_for_the_store(c):
    """The store in `outages` is back before a delivered request's time is over, so that cannot show that the time is bounded."""
    a = c.actor("plain")
    a.call("/?hold=1m")
    stores, out = [p["pid"] for p in c.processes() if p["role"] == "store"], []
    for pid in stores:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(0.5)
    asking = spawn(lambda: out.extend(a.call(Torpor_Wait="2s", Idempotency_Key=key) for key in ("first", "second")))
    asking.join(25)
    for pid in stores:
        os.kill(pid, signal.SIGCONT)
    asking.join()
    first, second = out
    claim("while the store stays away, a request ends with an error within 15 s", first.error in ("unconfirmed", "not_delivered") and first.took < 15, first)
    claim("and the next is refused on time, with the cause", second.error == "not_delivered" and second.took < 3 and "store" in second.json()["detail"], second)
    claim("and nothing is lost", (r := a.post("/pause", Torpor_Wait="30s")).status == 200 and r.h["rollbacks"] == 0, r)


def egress_after_a_cut(c):
    own = sh("hostname", "-I").stdout.split()[0]
    w = Witness(own)
    c.template("far", "--allow-egress", f"{own}:{w.port}")
    a = c.actor("far")
    for when in "before", "after":
        a.post("/resume?node=node-4", Torpor_Wait="30s")
        r = a.call(f"/dial?host={own}&port={w.port}")
        claim(f"a guest reaches the machine's main address {when} its node's link was down", r.json() == "welcome", r)
        c.link("node-4", "down"), c.link("node-4", "up")


def stop_with_a_frozen_node(c):
    roles = [p["role"] for p in c.processes()]
    claim("three nodes come with 3 members and 4 store servers", [roles.count(r) for r in ("node", "registry", "store")] == [3, 3, 4], roles)
    a = c.actor("plain")
    os.kill(c.process(a.call("/?hold=10m").h["node"])["pid"], signal.SIGSTOP)
    c.stop()
    c.up()
    claim("SIGINT saves even a frozen node's actor", (r := a.call()).json()["n"] == 2 and r.h["rollbacks"] == 0, r)


def stop_and_return(c):
    a = c.actor("plain")
    a.call("/?hold=10m", Idempotency_Key="before")
    sse = follow(a.call("/sse", stream=True))
    time.sleep(0.5)
    c.stop()
    c.up()
    r = a.call()
    claim("the same folder brings back unsaved work, a stream's too", r.status == 200 and r.json()["n"] > sse.ticks[-1][0] and r.h["rollbacks"] == 0, r)
    claim("and the answers that it kept", (r := a.call("/?hold=10m", Idempotency_Key="before")).h.get("replayed") == "true", r)


def listed(state, seq):
    return any(l["first_seq"] <= seq <= l["last_seq"] for l in state["lost"])


def bulk(c):
    post = lambda ids, template="plain": c.do("POST", "/v1/actors", json.dumps({"template": template, "ids": ids}))
    ids, old = [f"bulk-{i:04}" for i in range(1000)], c.actor("plain")
    old.call()
    claim("1,000 actors are made in one call, which can be repeated", [post(ids).status for _ in "12"] == [204, 204])
    claim("an actor that exists is left as it was", post([old.id, old.id]).status == 204 and old.call().json()["n"] == 2)
    refused = [post([*(f"no-{i}" for i in range(1001))]), post(["no-1", "Bad"]), post([]), post(["no-1"], "none")]
    claim("too many, a bad id, none, or no such template are refused", all(r.status in (400, 404, 413) and r.error for r in refused), refused)
    seen, after = [], ""
    while not seen or after:
        page = c.do("GET", "/v1/actors?limit=300&after=" + after).json()
        seen, after = seen + [a["id"] for a in page["actors"]], page["next"]
    claim("the list has each once, and none of the refused", [i for i in seen if i.startswith(("bulk-", "no-"))] == ids)
    claim("the last one runs", (r := c.do("POST", "/v1/actors/bulk-0999/http/")).status == 200 and r.json()["n"] == 1, r)


def no_length(c):
    a = c.actor("plain")
    claim("a response with no length comes whole", (r := a.call("/unframed")).body == b"half and half", r)
    claim("but is broken off if its guest dies", (r := a.call("/unframed?die=1", Idempotency_Key="k")).status in (0, 502), r)
    claim("and its half is not replayed", (r := a.call("/unframed?die=1", Idempotency_Key="k")).error in ("rolled_back", "already_ran"), r)


def crash_loop(c):
    a = c.actor("plain")
    at = a.call("/doom?in=4000").json() / 1000
    saved = a.post("/pause?drop=true").json()["checkpoint"]
    time.sleep(max(0, at + 0.1 - time.time()))
    tries = [a.call(Torpor_Wait="2s") for _ in range(10)]
    s = a.get()
    claim("a guest that exits at every wake spends at most three ids", all(r.error == "not_delivered" for r in tries[3:]), tries)
    claim("its requests are refused on time, with the cause", all(r.took < 3 for r in tries[3:]) and b"status 5" in tries[-1].body, tries[3:])
    claim("GET shows the loop, and no older checkpoint", s.get("crash_loop", {}).keys() == {"crashes", "cause", "next_wake", "fallbacks"} and s["checkpoint"] == saved, s)
    claim("it is woken less and less often", s["crash_loop"]["crashes"] < 10, s)
    claim("and can be deleted", c.do("DELETE", "/v1/actors/" + a.id).status == 204)


def many_crashes(c):
    a, answers = c.actor("plain"), []
    for i in range(1060):
        answers += [a.call(Idempotency_Key=f"kept{i}", Torpor_Durable="true", Torpor_Wait="60s"), a.call(Idempotency_Key=f"lost{i}")]
        a.call("/exit")
    notes = set(a.call("/notes").json()["notes"])
    c.stop()
    c.up()
    s = a.get()
    claim("an actor that is crashed again and again is still served", all(r.status == 200 for r in answers), [r for r in answers if r.status != 200])
    claim("no durable request was lost", all(f"kept{i}" in notes for i in range(1060)))
    wrong = [r for r in answers if r.status == 200 and listed(s, r.h["seq"]) == (r.asked["Idempotency-Key"] in notes)]
    claim(f"`lost` is true in all its {len(s['lost'])} ranges, after a restart", len(s["lost"]) > 1024 and s["rollbacks"] == 1060 and not wrong, (s["rollbacks"], wrong))


def frozen_router(c):
    for own in True, False:
        a = c.actor("plain")
        holder = a.call("/?hold=1m").h["node"]
        p = next(p for p in c.processes() if p["role"] == "node" and (p["name"] == holder) == own)
        os.kill(p["pid"], signal.SIGSTOP)
        threads = []
        for i in range(8):
            threads.append(spawn(lambda i=i: a.call(via=p["router"], Idempotency_Key=i, Torpor_Wait="30s")))
            time.sleep(0.25)
        os.kill(p["pid"], signal.SIGCONT)
        [t.join() for t in threads]
        notes = a.call("/notes?hold=0s").json()["notes"][1:-1]
        claim(f"requests keep their order through a frozen router ({'the' if own else 'not the'} holder)", notes == list("01234567"), notes)


def old_registry_disk(c):
    a, folder = c.actor("plain"), c.process("registry-1")["dir"]
    a.call(Torpor_Durable="true")
    c.kill("registry-1")
    sh("cp", "-a", folder, folder + ".old").check_returncode()
    c.restart("registry-1")
    time.sleep(5)
    c.kill("registry-3")  # so only two members have what follows, and one of them will forget it
    last = [a.call(Idempotency_Key=f"k{i}", Torpor_Durable="true", Torpor_Wait="30s") for i in range(5)][-1]
    a.post("/pause?drop=true")
    time.sleep(2)
    c.kill("registry-1"), c.kill("registry-2")
    shutil.rmtree(folder), os.rename(folder + ".old", folder)
    c.restart("registry-1"), c.restart("registry-3")
    time.sleep(5)
    tries = [a.call(via=via, Idempotency_Key="k4", Torpor_Wait="3s") for via in c.routers]
    claim("two members that lack acknowledged writes serve nothing", last.status == 200 and all(r.status in (503, 504) and r.took < 4 for r in tries), tries)
    c.restart("registry-2")
    r = a.call("/notes", Torpor_Wait="60s")
    claim("with the third back, nothing is lost", r.status == 200 and r.json()["notes"][1:-1] == [f"k{i}" for i in range(5)] and r.h["rollbacks"] == 0, r)


def lose_the_registry(c, bring_back):
    a = c.actor("plain")
    a.call(Idempotency_Key="before", Torpor_Durable="true")
    members = [p for p in c.processes() if p["role"] == "registry"]
    c.stop()
    for p in members:
        sh("cp", "-a", p["dir"], p["dir"] + ".old").check_returncode()
    c.up()
    after = a.call(Idempotency_Key="after")
    young = c.actor("plain")
    young.call(Idempotency_Key="young")
    bring_back(members)
    claim("a rebuild is not silent", (r := a.call(Torpor_Expect_Rollbacks=after.h["rollbacks"])).error == "state_lost", r)
    r = a.call(Idempotency_Key="after")
    claim("a request made since the copy is replayed", r.h.get("replayed") == "true" and r.body == after.body, r)
    r = a.call("/notes")
    claim("the actor is at its newest checkpoint", r.json()["notes"][:-1] == ["before", "after"] and not listed(a.get(), after.h["seq"]), r)
    claim("no number is used again", r.h["epoch"] > after.h["epoch"] and r.h["seq"] > after.h["seq"], r)
    claim("an actor made since is found, under its own name", (r := young.call("/notes")).json()["notes"][0] == "young", r)
    claim("the store's check passes", (r := c.cli("store", "check", "--dir", c.dir)).returncode == 0, r)


def rebuild_by_command(c):
    def bring_back(members):
        nodes = [p for p in c.processes() if p["role"] == "node"]
        for p in nodes:
            os.kill(p["pid"], signal.SIGTERM)
        until(lambda: not any(alive(p["pid"]) for p in nodes))
        for p in members:
            c.kill(p["name"])
        for p in members:
            shutil.rmtree(p["dir"])
            shutil.rmtree(p["dir"] + ".old")
            c.restart(p["name"])
        claim("one command rebuilds an empty registry", (r := c.cli("registry", "rebuild", "--dir", c.dir)).returncode == 0, r)
        for p in nodes:
            c.restart(p["name"])
        c.stop()
        c.up()

    lose_the_registry(c, bring_back)


def rebuild_at_start(c):
    def bring_back(members):
        c.stop()
        for p in members:
            shutil.rmtree(p["dir"])
            os.rename(p["dir"] + ".old", p["dir"])
        c.up()

    lose_the_registry(c, bring_back)


def long_outage(c):
    actors, out = {path: c.actor("plain") for path in ("/sum", "/mapped")}, {}
    sums = {path: a.call("/fill?mib=64&map=1").json() for path, a in actors.items()}
    for a in actors.values():
        a.post("/pause?drop=true", Torpor_Wait="60s"), a.call("/?hold=5m")
    stores = [p for p in c.processes() if p["role"] == "store"]
    [os.kill(p["pid"], signal.SIGSTOP) for p in stores]
    threads = [spawn(lambda path=path: out.update({path: actors[path].call(path)})) for path in actors]
    time.sleep(40)
    [os.kill(p["pid"], signal.SIGCONT) for p in stores]
    [t.join() for t in threads]
    for path, a in actors.items():
        r, want = out[path], [sums[path]] * 2 if path == "/sum" else sums[path]
        claim(f"{path} waits for a store that is away for 40 s, and is right ({r.took:.0f} s)", r.status == 200 and r.json() == want and r.took > 35, r)
        a.post("/pause?drop=true", Torpor_Wait="60s")
        r = a.call("/mapped", Torpor_Wait="60s")
        claim("and its guest is whole after the next wake", r.json() == sums[path] and a.call("/sum").json() == [sums[path]] * 2 and r.h["rollbacks"] == 0, r)
        c.do("DELETE", "/v1/actors/" + a.id)


def capped_storm(c):
    actors, log = [c.actor("plain") for _ in range(30)], []
    sums = {a.id: a.call("/fill?mib=2", Torpor_Wait="60s").json() for a in actors}
    for a in actors:
        a.post("/pause?drop=true", Torpor_Wait="60s")
    tc = lambda *args: [sh("tc", "-n", p["netns"], "qdisc", *args).check_returncode() for p in c.processes() if p["role"] == "store"]
    tc("add", "dev", "eth0", "root", "tbf", "rate", "2mbps", "burst", "64k", "latency", "50ms")
    threads = []
    for i in range(300):
        threads.append(spawn(lambda a, key: log.append((a, key, a.call("/sum", Idempotency_Key=key, Torpor_Wait="3s"))), random.choice(actors), f"k{i}"))
        time.sleep(0.05)
    [t.join() for t in threads]
    tc("del", "dev", "eth0", "root")
    answers, refusals = [(a, r) for a, _, r in log if r.status == 200], [r for _, _, r in log if r.status in (429, 503, 504)]
    claim(f"a storm on a capped store drops nothing ({len(answers)} answers, {len(refusals)} refusals)",
          answers and refusals and len(answers) + len(refusals) == 300, [r for _, _, r in log if r.status not in (200, 429, 503, 504)])
    claim(f"its refusals are on time (at most {max(r.took for r in refusals):.2f} s)", not (late := [r for r in refusals if r.took > 4 or "retry-after" not in r.h]), late)
    delivery = lambda r: r.took - float(re.search(r"actor;dur=([0-9.]+)", r.h["server-timing"])[1]) / 1000
    claim(f"and so are its deliveries (at most {max(delivery(r) for _, r in answers):.2f} s)", not (late := [r for _, r in answers if delivery(r) > 4]), late)
    claim("its answers are right", all(r.json() == [sums[a.id]] * 2 and r.h["rollbacks"] == 0 for a, r in answers))
    notes = {a.id: a.call("/notes", Torpor_Wait="60s").json()["notes"] for a in actors}
    wrong = [r for a, key, r in log if r.status != 504 and notes[a.id].count(key) != (r.status == 200)]
    claim("what was answered ran once, and what was refused never", not wrong, wrong)


PARTS = {
    "one": ([], [readme, edges, egress, unreadable, stock_servers, no_length, crash_loop, streams_across_a_kill, stop_and_return]),
    "three": (["--nodes", "3", "--workers", "3"], [slow_clients, outages, bounded_wait_for_the_store, stop_with_a_frozen_node]),
    "four": (["--nodes", "4", "--workers", "2", "--netns"], [edges, egress, egress_after_a_cut, streams_across_a_kill, cut_off, warm_under_faults, stop_and_return]),
    "crashes": ([], [many_crashes]),
    "disks": (["--nodes", "3", "--workers", "2"], [frozen_router, old_registry_disk, rebuild_by_command, rebuild_at_start, bulk]),
    "store": (["--nodes", "4", "--workers", "2", "--netns", "--direct-reads=false"], [long_outage, capped_storm]),
}
for name in sys.argv[2:] or PARTS:
    flags, probes = PARTS[name]
    print("#", name, flush=True)
    cluster = Cluster(name, *flags)
    try:
        cluster.template("plain")
        for probe in probes:
            try:
                probe(cluster)
            except Exception:
                claim(probe.__name__, False, traceback.format_exc()[-850:])
    finally:
        cluster.stop()
print(f"{len(failures)} of {len(claims)} claims failed")
sys.exit(bool(failures))
