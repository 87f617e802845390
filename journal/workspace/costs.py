"""Measures what a workspace's cycle costs a machine that does nothing else, with the same tools in the same order in every run.

    costs.py CLUSTER_DIR KIND...

The cluster has a template named workspace, with the benchmark's guest.
The test run is left out, because its own CPU time varies by more than a cycle costs.
Answers are not checked, and the page cache stays warm. It prints a line of JSON for each kind and tier.
"""
import glob
import json
import os
import random
import secrets
import sys
import time
import urllib.request

ROUNDS = 3
PAUSES = {"running": None, "disk": "/pause?drop=memory", "store": "/pause?drop=true"}
cluster = json.load(open(sys.argv[1] + "/cluster.json"))


def call(method, path, body=None):
    headers = {"Authorization": "Bearer " + cluster["token"], "Torpor-Wait": "60s", "Content-Type": "application/json"}
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(cluster["routers"][0] + "/v1/actors/" + path, data, headers, method=method)
    with urllib.request.urlopen(request) as response:
        answer = json.loads(response.read() or "{}")
    if answer.get("error"):
        raise RuntimeError(answer["error"])


def cpu_ms():
    user, nice, system, _idle, _iowait, irq, softirq = map(int, open("/proc/stat").readline().split()[1:8])
    return (user + nice + system + irq + softirq) * 1000 / os.sysconf("SC_CLK_TCK")


def written_mib():
    """Counts all that was written to the root disk, so the store's packs are in it too."""
    os.sync()
    device = os.stat("/").st_dev
    sectors = open(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read().split()[6]
    return int(sectors) / 2048


def descriptors():
    """Counts the machine's descriptors. A sentry shares its table with its stubs, so tables that look alike count once."""
    tables = {frozenset(glob.glob("*", root_dir=folder)) for folder in glob.glob("/proc/[0-9]*/fd")}
    return sum(len(table) for table in tables)


def cycle(kind, tier, tool):
    call("POST", kind + "/http/tool", {"tool": tool, "word": "note_" + secrets.token_hex(7)[:13]})
    if PAUSES[tier]:
        call("POST", kind + PAUSES[tier])
    time.sleep(0.25)


def measure(kind, tier):
    tools = ["echo", "git", "edit", "search", "build"] + ([] if kind == "cpp" else ["serve"])
    for tool in tools:
        cycle(kind, tier, tool)
    shuffler = random.Random(1)
    order = [tool for _ in range(ROUNDS) for tool in shuffler.sample(tools, len(tools))]
    written_before = written_mib()
    cpu_before = cpu_ms()
    for tool in order:
        cycle(kind, tier, tool)
    cpu = (cpu_ms() - cpu_before) / len(order)
    written = (written_mib() - written_before) / len(order)
    return {"kind": kind, "tier": tier, "cpu_ms": round(cpu), "written_mib": round(written, 1), "descriptors": descriptors()}


for kind in sys.argv[2:]:
    call("PUT", kind, {"template": "workspace"})
    call("POST", kind + "/http/start", {"kind": kind})
    for tier in PAUSES:
        print(json.dumps(measure(kind, tier)), flush=True)
