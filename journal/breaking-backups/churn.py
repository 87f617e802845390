"""Plays random rewinds, forks, exports and deletions against a model, through growth, crashes, backups, prunes and restores.

Run it as root from the repository's root, with a seed, in a network namespace that has only loopback.
"""
import http.client
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

rng = random.Random(int(sys.argv[1]))
top = tempfile.mkdtemp(prefix="churn-")
numbers = itertools.count()
actors: dict[str, list[str]] = {}
snapshots: dict[str, tuple[str, list[str]]] = {}
seen: dict[str, list[list[str]]] = {}  # Every state of each actor since the last backup began.
done: Counter[str] = Counter()
up: "subprocess.Popen[bytes] | None" = None


def torpor(*args: str, check: bool = True) -> "subprocess.CompletedProcess[str]":
    result = subprocess.run(["bin/torpor", *args], capture_output=True, text=True, timeout=240)
    assert result.returncode == 0 or not check, (args, result.stdout[-900:], result.stderr[-900:])
    return result


def start(folder: str, nodes: int) -> None:
    global up
    flags = f"--nodes {nodes} --workers 2 --node-memory 1GiB --node-cache 64MiB --hurry --deny-egress 0.0.0.0/0,::/0".split()
    up = subprocess.Popen(["bin/torpor", "up", "--dir", folder, *flags], stdout=subprocess.DEVNULL)
    while not os.path.exists(folder + "/cluster.json"):
        assert up.poll() is None
        time.sleep(0.2)
    info = json.load(open(folder + "/cluster.json"))
    os.environ.update(TORPOR_URL=info["routers"][0], TORPOR_TOKEN=info["token"])


def stop() -> None:
    if up and up.poll() is None:
        up.terminate()
        up.wait()


def call(method: str, path: str, body: object = None) -> bytes:
    conn = http.client.HTTPConnection(os.environ["TORPOR_URL"].removeprefix("http://"), timeout=150)
    headers = {"Authorization": "Bearer " + os.environ["TORPOR_TOKEN"], "Torpor-Wait": "2m"}
    if "/http/" in path:
        headers["Torpor-Durable"] = "true"
    conn.request(method, "/v1/" + path, json.dumps(body) if body else None, headers)
    answer = conn.getresponse()
    text = answer.read()
    assert answer.status < 300, (method, path, answer.status, text)
    return text


def read(name: str) -> list[str]:
    call("POST", f"actors/{name}/pause?drop=true")
    return call("GET", f"actors/{name}/http/").decode().split()


def act() -> None:
    name, new = rng.choice(sorted(actors)), f"n{next(numbers)}"
    own = [s for s in snapshots if snapshots[s][0] == name]
    what = rng.choice("write snapshot snapshot snapshot rewind rewind rewind race race fork clone export delete read".split())
    if what == "snapshot" and len(own) < 2:
        torpor("actor", "snapshot", name, new)
        snapshots[new] = name, actors[name]
    elif what == "rewind" and own:
        snapshot = rng.choice(own)
        torpor("actor", "rewind", name, snapshot)
        actors[name] = snapshots[snapshot][1]
    elif what == "race" and own:  # The snapshot is deleted while the actor is rewound to it.
        rewind = subprocess.Popen(["bin/torpor", "actor", "rewind", name, own[0]], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        time.sleep(rng.random() / 10)
        deleted = torpor("template", "delete", own[0], check=False).returncode == 0
        if rewind.wait() == 0:
            actors[name] = snapshots[own[0]][1]
        if deleted:
            del snapshots[own[0]]
    elif what == "fork" and len(actors) < 4:
        torpor("actor", "fork", name, new)
        actors[new] = actors[name]
    elif what == "clone" and own and len(actors) < 4:
        call("PUT", f"actors/{new}", {"template": own[0]})
        actors[new] = snapshots[own[0]][1]
    elif what == "export" and len(actors) < 4:
        torpor("actor", "export", name, f"{top}/{new}.actor")
        torpor("actor", "import", new, f"{top}/{new}.actor")
        os.remove(f"{top}/{new}.actor")
        actors[new] = actors[name]
    elif what == "delete" and len(actors) > 2:
        call("DELETE", f"actors/{name}")
        del actors[name]
    elif what == "read":
        assert read(name) == actors[name], name
    else:
        what = "write"
        for i in range(3):
            actors[name] = actors[name] + [f"{new}-{i}"]
            seen.setdefault(name, []).append(actors[name])
            assert call("GET", f"actors/{name}/http/{new}-{i}").decode().split() == actors[name], name
    done[what] += 1
    for each, state in actors.items():
        seen.setdefault(each, []).append(state)


def audit(stage: str, folder: str, steps: int) -> None:
    for _ in range(steps):
        act()
    for name, state in actors.items():
        assert read(name) == state, (stage, name)
    torpor("store", "check", "--dir", folder, "--copies", "1")
    print(stage, "is whole:", dict(done), flush=True)


def crash_in_rewind(folder: str, node: str) -> None:
    name, snapshot = sorted(actors)[0], f"n{next(numbers)}"
    torpor("actor", "snapshot", name, snapshot)
    call("POST", f"actors/{name}/resume?node={node}")
    call("GET", f"actors/{name}/http/undone")
    process = next(p for p in json.load(open(folder + "/cluster.json"))["processes"] if p["name"] == node)
    rewinding = ThreadPoolExecutor().submit(torpor, "actor", "rewind", name, snapshot)
    time.sleep(rng.random() / 5)
    os.kill(process["pid"], signal.SIGKILL)
    rewinding.result()
    torpor("template", "delete", snapshot)


try:
    first, dest = top + "/first", top + "/backups"
    secret = ("--secret-file", first + "/secret")
    start(first, 1)
    guest = os.path.dirname(os.path.abspath(__file__)) + "/guest.py"
    torpor("template", "create", "t", "--rootfs", "build/python.tar", "--memory", "256MiB", "--copy", guest + ":/g.py", "--", "python3", "/g.py")
    for name in "ab":
        call("PUT", f"actors/{name}", {"template": "t"})
        actors[name] = call("GET", f"actors/{name}/http/{name}").decode().split()
    audit("one node", first, 25)
    torpor("backup", "create", dest, "--dir", first)
    stop()
    start(first, 3)
    audit("grown", first, 15)
    crash_in_rewind(first, "node-3")
    audit("crashed", first, 5)
    for _ in range(4):
        seen = {name: [state] for name, state in actors.items()}
        before = set(actors)
        backup = ThreadPoolExecutor().submit(torpor, "backup", "create", dest, "--dir", first, "--rate", "20MiB")
        while not backup.done():
            act()
        backup.result()
        torpor("backup", "prune", dest, "--keep", "1", *secret)
        torpor("backup", "check", dest, *secret)
    audit("backed up", first, 0)
    stop()

    second = top + "/second"
    torpor("backup", "restore", dest, "--dir", second, *secret)
    start(second, 1)
    lasting = before & set(actors)
    actors = {a["id"]: read(a["id"]) for a in json.loads(call("GET", "actors"))["actors"]}
    assert lasting <= set(actors) and all(state in seen[name] for name, state in actors.items())
    templates = [t["name"] for t in json.loads(call("GET", "templates"))["templates"]]
    snapshots = {name: s for name, s in snapshots.items() if name in templates}
    for snapshot, (name, state) in snapshots.items():
        if name in actors:
            torpor("actor", "rewind", name, snapshot)
            actors[name] = state
            done["rewind to a snapshot from before the restore"] += 1
    audit("restored", second, 20)
    torpor("backup", "create", dest, "--dir", second)
    torpor("backup", "prune", dest, "--keep", "1", *secret)
    torpor("backup", "check", dest, *secret)
    for name in actors:
        call("DELETE", f"actors/{name}")
    for _ in range(4):
        for t in json.loads(call("GET", "templates"))["templates"]:
            torpor("template", "delete", t["name"], check=False)
    time.sleep(20)
    print("left:", call("GET", "templates")[:200])
    print("files outside the catalog:", [f for at, _, files in os.walk(second + "/node-1/store") if "catalog" not in at for f in files])
    stop()
    shutil.rmtree(top)
finally:
    stop()
