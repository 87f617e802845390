#!/usr/bin/env python3
"""Ages some actors in a cluster of four nodes, lets it rest, and accounts for the bytes of its store.

    unshare --net journal/store-bytes/play.py LOAD DIR [FLAGS OF torpor up]

Run it as root in a built checkout, after `go build -o build/account ./journal/store-bytes/account`. LOAD is soak or sessions.
DIR is kept. If it exists, its actors are not aged again: the cluster rests, and each actor then wakes and checks all its bytes.
"""
import concurrent.futures
import json
import os
import random
import re
import subprocess
import sys
import time
import urllib.request
from typing import NamedTuple


class Load(NamedTuple):
    actors: int
    clients: int
    steps: int
    fill: str
    step: str


LOADS = {
    # Small actors that are seldom awake, and that rewrite all their data several times.
    "soak": Load(9, 3, 160, "mib=8&files=100&bytes=10000", "runs=4&files=1&skew=1&seconds=0"),
    # Larger ones that work for long, so their fallbacks are replaced. Most of their changes are to a small part of their data.
    "sessions": Load(3, 3, 130, "mib=64&files=400&bytes=100000", "runs=12&files=4&skew=3&seconds=1"),
}
READS = "torpor_store_reads_total"
REST = int(os.environ.get("REST", "40"))
TORPOR = os.environ.get("TORPOR", "bin/torpor")


class Cluster:
    def __init__(self, folder: str, flags: list[str]) -> None:
        self.folder = folder
        flags = ["--nodes=4", "--workers=2", "--node-memory=1GiB", "--node-cache=512MiB", "--deny-egress=0.0.0.0/0,::/0", *flags]
        self.up = subprocess.Popen([TORPOR, "up", "--dir", folder, *flags], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        while not os.path.exists(folder + "/cluster.json"):
            assert self.up.poll() is None
            time.sleep(0.2)
        with open(folder + "/cluster.json") as file:
            self.info = json.load(file)

    def call(self, method: str, path: str, body: bytes = b"", router: str = "") -> str:
        headers = {"Authorization": "Bearer " + self.info["token"], "Torpor-Wait": "2m"}
        request = urllib.request.Request((router or random.choice(self.info["routers"])) + path, body, headers, method=method)
        with urllib.request.urlopen(request) as response:
            return str(response.read().decode())

    def counter(self, name: str) -> float:
        texts = [self.call("GET", "/metrics", router=router) for router in self.info["routers"]]
        return sum(float(n) for n in re.findall(rf"^{name}(?:{{.*}})? (\S+)", "".join(texts), re.M))

    def written_mib(self) -> float:
        """Returns what the store servers have written to their disks."""
        written = 0
        for process in self.info["processes"]:
            if process["role"] == "store":
                with open(f"/proc/{process['pid']}/io") as file:
                    written += int(dict(line.split(":") for line in file)["write_bytes"])
        return written / 2**20

    def processor_seconds(self) -> float:
        ticks = 0
        for process in self.info["processes"]:
            with open(f"/proc/{process['pid']}/stat") as file:
                ticks += sum(int(n) for n in file.read().rpartition(")")[2].split()[11:13])
        return ticks / os.sysconf("SC_CLK_TCK")


def age(cluster: Cluster, load: Load) -> None:
    guest = os.path.dirname(__file__) + "/guest.py:/guest.py"
    env = {**os.environ, "TORPOR_URL": cluster.info["routers"][0], "TORPOR_TOKEN": cluster.info["token"]}
    subprocess.run([TORPOR, "template", "create", "t", "--rootfs=build/python.tar", "--disk=512MiB", "--memory=512MiB", "--copy", guest,
                    "--", "python3", "/guest.py"], env=env, check=True, stdout=subprocess.DEVNULL)

    def play(mine: range) -> None:
        for n in mine:
            cluster.call("PUT", f"/v1/actors/a{n}", b'{"template": "t"}')
            cluster.call("POST", f"/v1/actors/a{n}/http/fill?{load.fill}")
            cluster.call("POST", f"/v1/actors/a{n}/pause?drop=true")
        for step in range(1, load.steps + 1):
            for n in mine:
                assert cluster.call("POST", f"/v1/actors/a{n}/http/step?id={n}-{step}&{load.step}") == str(step)
                drop = "?drop=true" if step == load.steps else random.choice(["", "?drop=memory", "?drop=true"])
                cluster.call("POST", f"/v1/actors/a{n}/pause{drop}")

    with concurrent.futures.ThreadPoolExecutor(load.clients) as pool:
        list(pool.map(play, [range(i, load.actors, load.clients) for i in range(load.clients)]))
    stored = cluster.counter("torpor_store_stored_bytes_total") / 2**20
    print(f"The saves stored {stored:.0f} MiB, for one copy. The servers wrote {cluster.written_mib():.0f} MiB.")
    print(f"The cluster has taken {cluster.processor_seconds():.0f} processor seconds, without its guests.")


def audit(cluster: Cluster, load: Load) -> None:
    waits = []
    reads = 0.0
    for n in range(load.actors):
        reads -= cluster.counter(READS)
        began = time.time()
        assert cluster.call("POST", f"/v1/actors/a{n}/http/step?id={n}-last&{load.step}&seconds=0") == str(load.steps + 1)
        waits.append(round(1000 * (time.time() - began)))
        reads += cluster.counter(READS)
        cluster.call("POST", f"/v1/actors/a{n}/http/audit")
        cluster.call("POST", f"/v1/actors/a{n}/pause?drop=true")
    print(f"Every byte was right. The wakes took {sorted(waits)} ms, and {reads / load.actors:.0f} reads each.")


def main(name: str, folder: str, *flags: str) -> None:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    is_new = not os.path.exists(folder)
    cluster = Cluster(folder, list(flags))
    try:
        if is_new:
            age(cluster, LOADS[name])
        seconds, written = cluster.processor_seconds(), cluster.written_mib()
        time.sleep(REST)
        seconds, written = cluster.processor_seconds() - seconds, cluster.written_mib() - written
        moved = cluster.counter("torpor_cold_moves_total")
        print(f"In a rest of {REST} s: {seconds:.1f} processor seconds, {written:.0f} MiB written, {moved:.0f} actors moved.", flush=True)
        subprocess.run(["build/account", folder], check=True)
        if not is_new:
            audit(cluster, LOADS[name])
    finally:
        cluster.up.terminate()
        cluster.up.wait()


main(*sys.argv[1:])
