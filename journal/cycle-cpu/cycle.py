"""Measures the CPU time of a workspace's cycle, with the same tools in the same order in every run.

    cycle.py CLUSTER_DIR CGROUP_DIR KIND TIER ROUNDS [TOOL...]

The cluster runs in that cgroup (v2), and has a template named workspace with the benchmark's guest.
TIER is where the actor waits: running, memory, disk or store. The variable ACTOR may name the actor.
"""
import json
import os
import random
import secrets
import statistics
import sys
import time
import urllib.error
import urllib.request

cluster_dir, cgroup, kind, tier, rounds = sys.argv[1:6]
tools = sys.argv[6:] or ["echo", "git", "edit", "search", "serve", "build"]
cluster = json.load(open(cluster_dir + "/cluster.json"))
actor = cluster["routers"][0] + "/v1/actors/" + os.environ.get("ACTOR", kind)


def call(method, path, body=None):
    headers = {"Authorization": "Bearer " + cluster["token"], "Torpor-Wait": "60s", "Content-Type": "application/json"}
    data = None if body is None else json.dumps(body).encode()
    with urllib.request.urlopen(urllib.request.Request(actor + path, data, headers, method=method)) as response:
        answer = json.loads(response.read() or "{}")
    if answer.get("error"):
        raise RuntimeError(answer["error"])


def cpu_ms():
    return int(open(cgroup + "/cpu.stat").readline().split()[1]) / 1000


def counters():
    """Returns the node's count of faults, and the MiB that it has loaded and written."""
    request = urllib.request.Request(cluster["routers"][0] + "/metrics", headers={"Authorization": "Bearer " + cluster["token"]})
    lines = [line.rsplit(" ", 1) for line in urllib.request.urlopen(request).read().decode().splitlines()]
    wanted = ("torpor_faults_total", "torpor_loaded_bytes_total", "torpor_image_bytes_total")
    return {name: float(value) / (1 << 20 if "bytes" in name else 1) for name, value in lines if name.startswith(wanted)}


def cycle(tool):
    """Returns the CPU time of the call, that of the pause, and how long the pause took."""
    before = counters()
    start = cpu_ms()
    call("POST", "/http/tool", {"tool": tool, "word": "note_" + secrets.token_hex(7)[:13]})
    answered = cpu_ms()
    began = time.monotonic()
    if tier != "running":
        call("POST", "/pause" + {"memory": "", "disk": "?drop=memory", "store": "?drop=true"}[tier])
    pause = time.monotonic() - began
    time.sleep(0.25)
    result = answered - start, cpu_ms() - answered, 1000 * pause
    counts = " ".join(f"{name.split('_')[1]}:{name.split(chr(34))[1]}={value - before.get(name, 0):.0f}" for name, value in counters().items())
    print(f"  {tool:7} {result[0]:5.0f} {result[1]:5.0f} {result[2]:5.0f}", counts)
    return result


try:
    call("GET", "")
except urllib.error.HTTPError:
    call("PUT", "", {"template": "workspace"})
    call("POST", "/http/start", {"kind": kind})
for tool in tools:
    cycle(tool)
print("measuring", file=sys.stderr, flush=True)
shuffler = random.Random(1)
order = [tool for _ in range(int(rounds)) for tool in shuffler.sample(tools, len(tools))]
calls, sleeps, pauses = zip(*[cycle(tool) for tool in order])
print("done", file=sys.stderr, flush=True)
call("POST", "/pause?drop=true")
call_ms = statistics.mean(calls)
sleep_ms = statistics.mean(sleeps)
print(f"{kind} {tier}: CPU {call_ms + sleep_ms:.0f} ms = {call_ms:.0f} until the answer + {sleep_ms:.0f} after it;",
      f"pause p50 {statistics.median(pauses):.0f} ms")
