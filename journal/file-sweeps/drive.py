#!/usr/bin/env python3
"""Makes one actor, and times each part of that and of reading it back. Run it as root, in a network namespace of its own.

    drive.py TORPOR ROOTFS NODES MIB FILES BYTES STEP...

A step is a path of guest.py, such as walk or some?50. With "cold:" before it, the actor is first dropped to the store, and
the cluster's files are evicted from the page cache.
"""
import json
import os
import pathlib
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.request

program, rootfs, nodes, mib, files, size, *steps = sys.argv[1:]
home = pathlib.Path(tempfile.mkdtemp())
cluster = subprocess.Popen([program, "up", "--dir", home, "--nodes", nodes, *os.environ.get("UP", "").split()],
                           stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def call(method: str, url: str, body: bytes = b"") -> str:
    request = urllib.request.Request(url, body, {"Authorization": "Bearer " + info["token"], "Torpor-Wait": "300s"}, method=method)
    with urllib.request.urlopen(request) as response:
        return str(response.read().decode())


def metric(prefix: str) -> float:
    lines = [line for router in info["routers"] for line in call("GET", router + "/metrics").splitlines()]
    return sum(float(line.split()[-1]) for line in lines if line.startswith(prefix))


def usage() -> list[float]:
    """Returns the processor time of the nodes, of the store servers and of this program's cores, and some counts."""
    def of(role: str) -> float:
        stats = [open(f"/proc/{p['pid']}/stat").read().split() for p in info["processes"] if p["role"] == role]
        return sum(int(s[13]) + int(s[14]) for s in stats) / 100
    cores = [line.split() for line in open("/proc/stat") if line.split()[0] in {f"cpu{n}" for n in os.sched_getaffinity(0)}]
    busy = sum(int(c[i]) for c in cores for i in (1, 2, 3, 6, 7)) / 100
    return [of("node"), of("store"), busy, metric('torpor_faults_total{of="disk"'), metric("torpor_store_fetched_bytes_total") / 2**20]


def step(name: str, path: str) -> None:
    before, start = usage(), time.time()
    call("POST", actor + path)
    took = time.time() - start
    node, store, busy, reads, fetched = (b - a for a, b in zip(before, usage()))
    print(f"{name:24} {took:7.3f} s; processors: node {node:.2f}, store {store:.2f}, all {busy:.2f}; {reads:.0f} reads, {fetched:.0f} MiB", flush=True)


def evict() -> None:
    for file in home.rglob("*"):
        try:
            if file.is_file() and file.stat().st_size > 1 << 16 and "sandbox" not in str(file):
                with open(file, "rb") as f:
                    os.posix_fadvise(f.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        except OSError:
            pass


try:
    while not (home / "cluster.json").exists():
        time.sleep(0.1)
    info = json.load(open(home / "cluster.json"))
    env = {**os.environ, "TORPOR_URL": info["routers"][0], "TORPOR_TOKEN": info["token"]}
    guest = pathlib.Path(__file__).with_name("guest.py")
    subprocess.run([program, "template", "create", "t", "--rootfs", rootfs, "--copy", f"{guest}:/guest.py", "--memory", os.environ.get("MEMORY", "2GiB"),
                    "--", "python3", "/guest.py"], env=env, check=True, capture_output=True)
    actor = info["routers"][0] + "/v1/actors/a"
    call("PUT", actor, b'{"template": "t"}')
    step("fill memory", f"/http/fill-memory?{mib}")
    step("fill files", f"/http/fill-files?{files},{size}")
    subprocess.run(os.environ.get("BEFORE_PAUSE", ""), shell=True)
    step("first pause", "/pause")
    for name in steps:
        if name.startswith("cold:"):
            call("POST", actor + "/pause?drop=true")
            evict()
        if name.startswith("sh:"):
            subprocess.run(name[3:], shell=True, env={**env, "CLUSTER": str(home)})
        else:
            step(name, "/http/" + name.removeprefix("cold:"))
finally:
    cluster.terminate()
    cluster.wait()
    shutil.rmtree(home)
