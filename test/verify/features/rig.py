"""A client that records all that it sends and gets, and a cluster on this machine to harm."""
import ctypes, http.client, json, os, random, signal, ssl, subprocess, threading, time, traceback, uuid
from urllib.parse import urlsplit

HERE = os.path.dirname(os.path.abspath(__file__))
RETRYABLE = 0, 429, 503, 504


def fresh(prefix=""):
    return prefix + uuid.uuid4().hex[:10]


def until(test, seconds):
    end = time.time() + seconds
    while not (ok := test()) and time.time() < end:
        time.sleep(0.2)
    return ok


def sh(*argv, **options):
    return subprocess.run(argv, capture_output=True, text=True, timeout=300, **options)


def leave_the_network():
    """Moves this process to a network namespace with no route out, so that a client that outlives its cluster's bridge sends nothing.

    Call it before any thread starts. The namespace has one address that is not a loopback address, as a machine has.
    """
    clone_newnet, clone_newns = 0x40000000, 0x20000
    if ctypes.CDLL(None, use_errno=True).unshare(clone_newnet | clone_newns) != 0:
        raise OSError(ctypes.get_errno(), "namespaces could not be made")
    os.makedirs("/run/netns", exist_ok=True)
    for command in ("mount --make-rslave /", "mount -t tmpfs torpor-netns /run/netns", "ip link set lo up",
                    "ip link add name own up type bridge", "ip address add 10.0.0.1/32 dev own"):
        sh(*command.split()).check_returncode()


class Client:
    def __init__(self, folder, torpor):
        self.folder, self.torpor, self.ca, self.tls, self.avoid = folder, torpor, "", None, set()
        self.file, self.lock = open(folder + "/record.jsonl", "a", buffering=1), threading.Lock()
        self.spawn(self.watch_stalls)

    def log(self, kind, **event):
        line = json.dumps(dict(event, kind=kind)) + "\n"
        with self.lock:
            self.file.write(line)
        return event

    def spawn(self, f, *args, **options):
        def run():
            try:
                f(*args, **options)
            except Exception:
                self.log("broken", trace=traceback.format_exc())
        t = threading.Thread(target=run, daemon=True)
        t.start()
        return t

    def watch_stalls(self):
        """Notes when the recorder itself does not run, so that lateness can be laid at the right door."""
        while True:
            start = time.time()
            time.sleep(0.05)
            if time.time() - start > 0.1:
                self.log("stall", start=start + 0.05, end=time.time(), load=os.getloadavg()[0])

    def router(self, but=None):
        """Mostly a sound one."""
        others = [r for r in self.routers if r != but]
        return random.choice([r for r in others if r not in self.avoid or random.random() < 0.1] or others)

    def env(self, via):
        return dict(TORPOR_URL=via, TORPOR_TOKEN=self.token, TORPOR_CA=self.ca)

    def cli(self, *args):
        return sh(self.torpor, *args, env=self.env(random.choice([r for r in self.routers if r not in self.avoid] or self.routers)))

    def once(self, op, method, path, body=None, via=None, wait=4, token=None, headers={}, lines=None, **about):
        """Makes one attempt. With `lines`, it reads a stream for so many seconds, and notes when each line came."""
        via, attempt = via or self.router(), fresh()
        e = dict(about, op=op, method=method, path=path, via=via, wait=wait, attempt=attempt, asked=headers, status=0, h={}, body=None, sent=time.time())
        host, timeout = urlsplit(via).netloc, lines or wait + 40
        c = http.client.HTTPSConnection(host, timeout=timeout, context=self.tls) if self.tls else http.client.HTTPConnection(host, timeout=timeout)
        try:
            c.request(method, path, body and json.dumps(body), {"Authorization": "Bearer " + (token or self.token), "Torpor-Wait": f"{wait}s", "X-Attempt": attempt, **headers})
            e["wrote"] = time.time()
            r = c.getresponse()
            e["began"] = r.status  # `status` stays 0 unless the body is whole too.
            e["h"] = {k.lower().removeprefix("torpor-"): int(v) if v.isdigit() else v for k, v in r.getheaders() if k.startswith("Torpor-")}
            if lines and r.status == 200:
                e["lines"], e["status"], rest = [], 200, b""
                while time.time() < e["sent"] + lines and (more := r.read1()):
                    *whole, rest = (rest + more).split(b"\n")
                    e["lines"] += [(time.time(), line.decode(errors="replace")) for line in whole]
            else:
                text = r.read()
                e["body"], e["status"] = json.loads(text) if text.startswith(b"{") else text.decode(errors="replace"), r.status
        except (OSError, http.client.HTTPException) as err:
            e["failure"] = type(err).__name__
        c.close()
        return self.log("http", end=time.time(), **e)

    def insist(self, *args, seconds=150, **options):
        """Repeats a call, through any router, until its fate is known."""
        end = time.time() + seconds
        while (e := self.once(*args, **options))["status"] in RETRYABLE and time.time() < end:
            options["via"] = None
            time.sleep(0.2)
        return e

    def call(self, actor, path="/", key=None, op="call", durable=False, port=None, headers={}, send=None, **options):
        key = key or fresh()
        headers = {**headers, "Idempotency-Key": key, "Torpor-Durable": str(durable).lower(), **({"Torpor-Port": port} if port else {})}
        return (send or self.insist)(op, "POST", f"/v1/actors/{actor}/http{path}", headers=headers, actor=actor, key=key, **options)

    def do(self, op, actor, method="POST", suffix="", body=None, send=None, **options):
        return (send or self.insist)(op, method, f"/v1/actors/{actor}{suffix}", body, actor=actor, **options)

    def create(self, actor, template="guest"):
        e = self.do("create", actor, "PUT", body={"template": template}, template=template)
        assert e["status"] in (200, 201), e
        return actor


def alive(pid):
    try:
        return open(f"/proc/{pid}/stat").read().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


class Cluster:
    def __init__(self, c, *flags):
        self.c, self.dir = c, c.folder + "/cluster"
        self.main = subprocess.Popen([c.torpor, "up", "--dir", self.dir, *flags], start_new_session=True, stderr=open(c.folder + "/up.log", "a"))
        assert until(lambda: os.path.exists(self.dir + "/cluster.json") or self.main.poll() is not None, 200) and self.main.poll() is None, "it did not start"
        info = json.load(open(self.dir + "/cluster.json"))
        c.token, c.routers = info["token"], info["routers"]
        self.names = [p["name"] for p in info["processes"]]
        self.pidfds = {p["name"]: os.pidfd_open(p["pid"]) for p in info["processes"]}
        c.nodes = {p["name"]: p["router"] for p in info["processes"] if p["role"] == "node"}

    def process(self, name):
        return next(p for p in json.load(open(self.dir + "/cluster.json"))["processes"] if p["name"] == name)

    def signal(self, name, sig):
        signal.pidfd_send_signal(self.pidfds[name], sig)

    def end(self, name, sig):
        pid = self.process(name)["pid"]
        self.signal(name, sig)
        assert until(lambda: not alive(pid), 120), name + " did not end"

    def start(self, name):
        child = subprocess.Popen(self.process(name)["argv"], env={}, cwd="/", stderr=open(f"{self.dir}/{name}/log", "a"), start_new_session=True)
        self.pidfds[name] = os.pidfd_open(child.pid)
        self.c.spawn(child.wait)

    def cut(self, name, others, mend=False):
        """Silently drops what passes between `name` and `others`. Clients still reach them all."""
        for a, b in [(name, o) for o in others if o != name] + [(o, name) for o in others if o != name]:
            address = sh("ip", "-n", self.process(b)["netns"], "-4", "-o", "addr", "show", "eth0").stdout.split()[3].split("/")[0]
            how = ["del", address] if mend else ["replace", address, "lladdr", "02:00:00:00:00:01", "nud", "permanent"]
            sh("ip", "-n", self.process(a)["netns"], "neigh", *how, "dev", "eth0")

    def stop(self):
        self.main.send_signal(signal.SIGINT)
        return self.main.wait(200)


def certify(c):
    """Writes a certificate that the client's authority has signed, in place of any earlier one. Returns it."""
    f, new = c.folder, ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-days", "2"]
    if not c.ca:
        sh(*new, "-subj", "/CN=authority", "-keyout", f + "/ca.key", "-out", f + "/ca.crt").check_returncode()
        c.ca, c.tls = f + "/ca.crt", ssl.create_default_context(cafile=f + "/ca.crt")
    sh(*new, "-subj", "/CN=torpor", "-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE",
       "-CA", c.ca, "-CAkey", f + "/ca.key", "-keyout", f + "/tls.key", "-out", f + "/tls.crt").check_returncode()
    return open(f + "/tls.crt").read()
