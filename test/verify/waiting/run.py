#!/usr/bin/env python3
"""Records one run in FOLDER/record.jsonl, for judge.py. Run as root, after `make build rootfs`.

    run.py FOLDER waiting-gentle   hang-ups, moves, drains and orderly restarts
    run.py FOLDER waiting-harsh    kills, stalls and cuts
    run.py FOLDER waiting-tight    one node with too little RAM for its waiting actors, which is also killed once
"""
import contextlib, glob, json, mmap, os, random, re, shutil, signal, sys, tarfile, time, urllib.request

HERE = os.path.dirname(os.path.abspath(__file__))
sys.path.append(HERE + "/../features")
from load import CROWD, HEAVY_CROWD, Load
from model import Model, make_authority
from rig import Client, Cluster, leave_the_network, until

LEASE, WORKERS = 9, 2
REPO, folder, mode = os.path.abspath(HERE + "/../../.."), os.path.abspath(sys.argv[1]), sys.argv[2].removeprefix("waiting-")
leave_the_network()
os.makedirs(folder, 0o700)
c = Client(folder, os.environ.get("TORPOR", REPO + "/bin/torpor"))


@contextlib.contextmanager
def fault(what, *names):
    routers, start = [c.nodes[n] for n in names if n in c.nodes], time.time()
    print(time.strftime("%T"), what, *names, flush=True)
    c.avoid = set(routers)
    yield
    assert until(lambda: c.cli("ready", "--nodes", str(len(c.nodes))).returncode == 0, 150), "the cluster did not come back"
    c.avoid = set()
    c.log("fault", what=what, names=names, routers=routers, start=start, end=time.time())
    time.sleep(4)


def gentle(cluster, load):
    for _ in range(2):
        with fault("move"):
            moves = [c.spawn(c.do, "move", a, suffix="/resume?node=" + random.choice(list(c.nodes)), wait=60)
                     for a in load.actors if a.startswith(("agent", "quiet"))]
            for move in moves:
                move.join()
    for name in ("node-1", "node-2"):
        with fault("drain", name):
            c.cli("node", "drain", name).check_returncode()
            c.cli("node", "undrain", name).check_returncode()
    for name in ("node-3", "node-1"):
        with fault("restart", name):
            cluster.end(name, signal.SIGTERM)
            cluster.start(name)


def harsh(cluster, load):
    def kill(name):
        via = next(router for node, router in c.nodes.items() if node != name)
        cluster.signal(name, signal.SIGKILL)
        start = time.time()
        until(lambda: (e := c.once("nodes", "GET", "/v1/nodes", via=via))["status"] == 200 and name not in str(e["body"]), 2 * LEASE)
        c.log("lease", node=name, start=start, end=time.time())
        time.sleep(3)
        cluster.start(name)

    def stall(name, seconds=LEASE + 6):
        cluster.signal(name, signal.SIGSTOP)
        time.sleep(seconds)
        cluster.signal(name, signal.SIGCONT)

    def blink(name):
        via = next(router for node, router in c.nodes.items() if node != name)
        start = time.time()
        cluster.signal(name, signal.SIGSTOP)
        time.sleep(2)
        e = c.once("nodes", "GET", "/v1/nodes", via=via)
        cluster.signal(name, signal.SIGCONT)
        if e["status"] == 200:
            c.log("blink", node=name, start=start, end=time.time(), listed=name in str(e["body"]))

    def cut(name, others=cluster.names):
        cluster.cut(name, others)
        time.sleep(LEASE + 6)
        cluster.cut(name, others, mend=True)

    def cut_from_registry(name):
        cut(name, [n for n in cluster.names if n.startswith("registry")])

    def kill_at_call(name):
        """The guest is idle and saved when it makes a call of its own accord. Its node dies the moment that the server has the call."""
        actor = c.create("ambushed-" + name)
        c.do("move", actor, suffix="/resume?node=" + name, wait=30)
        order = load.order(calls=1, delay=1.5, transport="plain")
        load.model.on_call[order["turn"]] = lambda: cluster.signal(name, signal.SIGKILL)
        load.ask(actor, "later", order, durable=True)
        load.model.begun[order["turn"]].wait(10)
        load.model.on_call.pop(order["turn"], lambda: None)()
        time.sleep(3)
        cluster.start(name)
        load.ask(actor, "poke")
        load.actors.append(actor)

    for how, name in ((blink, "node-1"), (kill, "node-1"), (cut, "node-2"), (stall, "node-3"),
                      (cut_from_registry, "node-1"), (kill, "node-3")):
        with fault(how.__name__, name):
            how(name)
    load.stop()  # An idle guest stays awake only on a worker that nobody wants.
    for name in c.nodes:
        with fault("kill_at_call", name):
            kill_at_call(name)


def tight(cluster, load):
    time.sleep(60)
    note_metrics()
    with fault("kill", "node-1"):
        cluster.end("node-1", signal.SIGKILL)
        cluster.start("node-1")
    time.sleep(30)


def note_metrics():
    for name, router in c.nodes.items():
        request = urllib.request.Request(router + "/metrics", headers={"Authorization": "Bearer " + c.token})
        lines = urllib.request.urlopen(request, timeout=30).read().decode().splitlines()
        c.log("metrics", node=name, values={k: float(v) for k, v in (line.rsplit(" ", 1) for line in lines if re.match(r"torpor_\w+_total", line))})


def create_templates(host, ports):
    with tarfile.open(REPO + "/build/rootfs.tar") as whole, tarfile.open(folder + "/small.tar", "w") as small:  # to spare the disk
        for m in whole:
            if not re.search("node|icu|perl|git|usr/share/", m.name + m.linkname):
                small.addfile(m, whole.extractfile(m) if m.isfile() else None)
    allowed = [flag for port in ports.values() for flag in ("--allow-egress", f"{host}:{port}")]
    header = f"{host}:{ports['secret']}=X-Key: ${{secrets.model}}"
    for name, flags in dict(guest=[*allowed, "--egress-header", header], sandbox=["--agent"]).items():
        r = c.cli("template", "create", name, "--rootfs", folder + "/small.tar", "--warm", *flags,
                  "--env", "MODEL_HOST=" + host, "--env", "MODEL_PORTS=" + json.dumps(ports), "--env", "DECOY=key-0-0123456789",
                  "--copy", HERE + "/guest.py:/guest.py", "--copy", folder + "/ca.crt:/model-ca.crt", "--", "python3", "/guest.py")
        assert r.returncode == 0, r
    os.remove(folder + "/small.tar")


def search_disks(cluster):
    """Looks for the secrets in every file of the cluster, its logs included. The search must find the secret's name."""
    found, named = [], False
    for path in glob.glob(cluster.dir + "/**", recursive=True):
        if os.path.isfile(path) and os.path.getsize(path):
            with open(path, "rb") as f, mmap.mmap(f.fileno(), 0, prot=mmap.PROT_READ) as m:
                named = named or m.find(b"secrets.model") >= 0
                if re.search(rb"key-[1-9][0-9]*-[0-9a-f]{10}", m):
                    found.append(path)
    c.log("disks", found=found, named=named)


size = "--nodes 1 --node-memory 1GiB" if mode == "tight" else "--nodes 3"
cluster = Cluster(c, *f"{size} --workers {WORKERS} --netns --port 0 --deny-egress 0.0.0.0/0,::/0 --lease {LEASE}s --checkpoint-every 3s".split(),
                  "--egress-roots", make_authority(folder))
try:
    host = json.load(open(cluster.dir + "/cluster.json"))["host"]
    model = Model(c, host)
    create_templates(host, model.ports)
    c.log("run", mode=mode, start=time.time(), workers=WORKERS, lease=LEASE)
    load = Load(c, model, HEAVY_CROWD if mode == "tight" else CROWD, patience=30 if mode == "harsh" else 90)
    if mode != "tight":
        load.start_sandboxes()
    print(time.strftime("%T"), "under load", flush=True)
    time.sleep(20)
    globals()[mode](cluster, load)
    load.finish()
    note_metrics()
finally:
    c.log("stopped", status=cluster.stop())
    for name in cluster.names:
        shutil.copy(f"{cluster.dir}/{name}/log", f"{folder}/{name}.log")
search_disks(cluster)
shutil.rmtree(cluster.dir)
c.log("finished")
