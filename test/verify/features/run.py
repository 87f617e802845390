#!/usr/bin/env python3
"""Records one run in FOLDER/record.jsonl, for judge.py. Run as root, after `make build rootfs e2b-sdk`.

    run.py FOLDER harsh                       kills, stalls and cuts, on a cluster of its own
    run.py FOLDER gentle                      drains and orderly restarts, over TLS
    run.py FOLDER outside SECONDS NODE=URL... a running cluster, with TORPOR_TOKEN set. Note your faults, as judge.py says
"""
import contextlib, glob, hashlib, json, mmap, os, random, re, shutil, signal, ssl, sys, tarfile, time
from load import Load
from rig import HERE, Client, Cluster, certify, leave_the_network, sh, until

REPO, folder, mode = os.path.dirname(os.path.dirname(os.path.dirname(HERE))), os.path.abspath(sys.argv[1]), sys.argv[2]
if mode != "outside":
    leave_the_network()
os.makedirs(folder, 0o700)
c = Client(folder, os.environ.get("TORPOR", REPO + "/bin/torpor"))


def ready():
    def ask():
        r = c.cli("ready", "--nodes", "4")
        return c.log("ready", at=time.time(), ok=r.returncode == 0, said=r.stderr)["ok"]
    assert until(ask, 150), "the cluster did not come back"


@contextlib.contextmanager
def fault(what, *names):
    routers, start = [c.nodes[n] for n in names if n in c.nodes], time.time()
    print(time.strftime("%T"), what, *names, flush=True)
    c.avoid = set(routers) if what != "drain" else set()
    yield
    ready()
    assert until(lambda: all(c.once("nodes", "GET", "/v1/nodes", via=r)["status"] == 200 for r in routers), 60), "a router did not come back"
    c.avoid = set()
    c.log("fault", what=what, names=names, routers=routers, start=start, end=time.time())


def harsh(cluster, load):
    def kill(*names, seconds=8):
        [cluster.signal(n, signal.SIGKILL) for n in names]
        time.sleep(seconds)
        [cluster.start(n) for n in names]

    def stall(*names):
        [cluster.signal(n, signal.SIGSTOP) for n in names]
        time.sleep(13)
        [cluster.signal(n, signal.SIGCONT) for n in names]

    def cut(*names, others=cluster.names):
        [cluster.cut(n, others) for n in names]
        time.sleep(13)
        [cluster.cut(n, others, mend=True) for n in names]

    def cut_from_registry(name):
        cut(name, others=[n for n in cluster.names if n.startswith("registry")])

    def kill_in_drain(name):
        c.insist("drain", "POST", f"/v1/nodes/{name}/drain")
        time.sleep(random.uniform(0, 1))
        kill(name, seconds=3)
        until(lambda: c.once("undrain", "DELETE", f"/v1/nodes/{name}/drain")["status"] in (200, 202, 204), 60)

    for how, names in (
            (kill, "node-1"), (cut, "node-2"), (stall, "node-3"), (cut_from_registry, "node-4"), (kill, "node-2 registry-1 store-2"),
            (stall, "node-1 registry-2 store-3"), (cut, "node-3 registry-3 store-4"), (kill_in_drain, "node-4"),
            (stall, "registry-1 registry-3"), (kill, "store-1 store-3"), (kill, " ".join(cluster.names))):
        names = names.split()
        if names[0] in c.nodes:
            load.under_way[names[0]].wait(15)
        with fault(how.__name__, *names):
            how(*names)
        time.sleep(2)


def gentle(cluster, load):
    def restart(name):
        cluster.end(name, signal.SIGTERM), cluster.start(name)

    for name in c.nodes:
        with fault("drain", name):
            r = c.cli("node", "drain", name)
            states = {n["name"]: n["state"] for n in c.insist("nodes", "GET", "/v1/nodes")["body"]["nodes"]}
            readyz, start = c.once("readyz", "GET", "/readyz", via=c.nodes[name])["status"], time.time()
            time.sleep(3)
            c.log("drained", node=name, start=start, end=time.time(), status=r.returncode, error=r.stderr, state=states[name], readyz=readyz)
            c.cli("node", "undrain", name).check_returncode()
    new = ssl.PEM_cert_to_DER_cert(certify(c))
    for r in c.routers:
        c.log("claim", what="the next connection gets the renewed certificate", ok=ssl.PEM_cert_to_DER_cert(ssl.get_server_certificate(r[8:].split(":"))) == new)
    for name in cluster.names:
        time.sleep(2)
        with fault("restart", name):
            restart(name)


def search_disks(cluster):
    """Looks in the store's and the caches' files for bytes that guests hold. They are random, so no compression hides them."""
    events = [json.loads(line) for line in open(folder + "/record.jsonl") if '"op": "audit"' in line]
    founders = list({e["body"]["notes"][0]["actor"] for e in events if e["status"] == 200})[:3]
    secrets = [hashlib.shake_128(f"secret {a} 24".encode()).digest(1032)[1000:] for a in founders]
    found, ids, size = [], False, 0
    for path in glob.glob(cluster.dir + "/*/**", recursive=True):
        if os.path.isfile(path) and os.path.getsize(path):
            with open(path, "rb") as f, mmap.mmap(f.fileno(), 0, prot=mmap.PROT_READ) as m:
                size += len(m)
                found += [path for s in secrets if m.find(s) >= 0]
                ids = ids or "/registry-" in path and m.find(founders[0].encode()) >= 0
    c.log("claim", what=f"no guest's bytes are in the clear in {size >> 20} MiB of files, though the search finds an id in the registry", ok=ids and not found, seen=found)


def record(faults):
    with tarfile.open(REPO + "/build/rootfs.tar") as whole, tarfile.open(folder + "/small.tar", "w") as small:  # to spare the disk
        for m in whole:
            if not re.search("node|icu|perl|git|usr/share/", m.name + m.linkname):
                small.addfile(m, whole.extractfile(m) if m.isfile() else None)
    r = c.cli("template", "create", "guest", "--rootfs", folder + "/small.tar", "--agent", "--warm",
              "--copy", HERE + "/guest.py:/guest.py", "--copy", HERE + "/emit.py:/emit.py", "--", "python3", "/guest.py")
    assert r.returncode == 0, r
    os.remove(folder + "/small.tar")
    c.log("run", mode=mode, start=time.time(), skew=0.2 if mode == "outside" else 0)
    load = Load(c, REPO + "/build/node", crashes=mode != "gentle")
    print(time.strftime("%T"), "under load", flush=True)
    time.sleep(8)
    faults(load)
    load.finish()


if mode == "outside":
    c.token, c.nodes = os.environ["TORPOR_TOKEN"], dict(a.split("=") for a in sys.argv[4:])
    c.routers = list(c.nodes.values())
    record(lambda load: time.sleep(float(sys.argv[3])))
else:
    flags = ["--netns"] if mode == "harsh" else certify(c) and ["--tls-cert", folder + "/tls.crt", "--tls-key", folder + "/tls.key"]
    cluster = Cluster(c, *"--nodes 4 --workers 7 --port 0 --deny-egress 0.0.0.0/0,::/0 --hurry --checkpoint-every 3s".split(), *flags)
    try:
        record(lambda load: globals()[mode](cluster, load))
        r = sh(c.torpor, "store", "check", "--dir", cluster.dir)
        c.log("claim", what="the store's check passes", ok=r.returncode == 0, seen=r.stdout + r.stderr)
    finally:
        c.log("claim", what="the cluster stops cleanly", ok=cluster.stop() == 0)
        for name in cluster.names:
            shutil.copy(f"{cluster.dir}/{name}/log", f"{folder}/{name}.log")
    search_disks(cluster)
    shutil.rmtree(cluster.dir)
c.log("finished")
