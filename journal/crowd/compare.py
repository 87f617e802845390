"""Compares two checkouts on the crowd, in turn, within a fixed time. See ../crowd.md.

    compare.py build OLD NEW    builds both checkouts
    compare.py fill OLD NEW     starts both crowds at once, which proved too slow for its time limits
    compare.py run old|new DIR  measures one of them once, and prints a summary

END is the Unix time by which three runs of each must have ended. The new code has the first claim on that time.
"""
import collections
import glob
import json
import os
import re
import shutil
import subprocess
import sys
import time

ROOT = os.environ.get("CROWDS", "/var/tmp/crowds")
EXTRA = os.environ.get("EXTRA", "").split()
LONGEST = int(os.environ.get("LONGEST", 200))
# About how many seconds a run takes beside its phases, and the shortest run of the old code.
OVERHEAD = {"new": 150, "old": 150}
SHORTEST_OLD = 60

# Each crowd takes its warm times while its first actors start alone. This keeps it from loading the machine until the other has them too.
BARRIER = '''package bench

import (
	"fmt"
	"os"
	"time"
)

func awaitOtherCrowd() {
	dir := os.Getenv("BARRIER")
	os.WriteFile(fmt.Sprint(dir, "/", os.Getpid()), nil, 0o600)
	for range 180 {
		if arrived, _ := os.ReadDir(dir); len(arrived) > 1 {
			return
		}
		time.Sleep(time.Second)
	}
}
'''


def build(old, new):
    for checkout in old, new:
        path, = glob.glob(checkout + "/internal/**/bench/workspaces.go", recursive=True)
        line = "\terr = each(ctx, r.actors[alone:]"
        text = open(path).read()
        assert line in text
        open(path, "w").write(text.replace(line, "\tawaitOtherCrowd()\n" + line))
        open(os.path.dirname(path) + "/barrier.go", "w").write(BARRIER)
    jobs = [(checkout, target) for checkout in (old, new) for target in ("torpor agent", "sandbox")] + [(new, "workspace-rootfs")]
    makes = [subprocess.Popen(["make", "-C", checkout, *target.split()]) for checkout, target in jobs]
    for make, (checkout, target) in zip(makes, jobs):
        if make.wait() != 0:
            subprocess.run(["make", "-C", checkout, *target.split()], check=True)
    os.link(new + "/build/workspace.tar", old + "/build/workspace.tar")


def start(side, checkout, limit, cache, *flags):
    command = ["timeout", "-k", "20", str(int(limit)), checkout + "/bin/torpor", "bench", "workspace", "--crowd", "--json", *EXTRA]
    command += ["--dir", f"{ROOT}/{side}", "--keep", f"{ROOT}/{side}.kept", *flags]
    command += ["--", "--deny-egress", "0.0.0.0/0,::/0", "--node-cache", cache]
    return subprocess.Popen(command, stdout=open(f"{ROOT}/{side}.json", "w"), stderr=open(f"{ROOT}/{side}.log", "w"))


def log(side):
    return open(f"{ROOT}/{side}.log").read()


def free_gb():
    return shutil.disk_usage(ROOT).free >> 30


def drop_cache(side):
    for pattern in "/*/cache", "/*/*/cache":
        for folder in glob.glob(f"{ROOT}/{side}{pattern}"):
            subprocess.run(["rm", "-rf", "--one-file-system", folder])


def fill(old, new):
    os.environ["BARRIER"] = ROOT + "/barrier"
    os.makedirs(ROOT + "/barrier")
    began = time.time()
    fills = {"new": start("new", new, 1200, "4GiB", "--duration", "0"), "old": start("old", old, 1080, "4GiB", "--duration", "0")}
    with open(ROOT + "/fill.txt", "w") as notes:
        for side, process in fills.items():
            status = process.wait()
            print(f"fill {side}: exit {status} by {time.time() - began:.0f}s, {free_gb()}G free", log(side)[-250:] * bool(status), file=notes)
    if free_gb() < 30:
        drop_cache("old")
        drop_cache("new")


def sample():
    """Returns the time, the bytes written to the disk so far, and the files that are open on the machine."""
    sectors = sum(int(f[9]) for f in map(str.split, open("/proc/diskstats")) if re.fullmatch(r"[sv]d[a-z]|nvme\dn\d", f[2]))
    return time.time(), sectors * 512, int(open("/proc/sys/fs/file-nr").read().split()[0])


def plan(side, rounds_left):
    """Returns the seconds of each phase, and of the whole run at most."""
    left = int(os.environ["END"]) - time.time()
    if side == "new":
        for_old = (rounds_left - 1) * (OVERHEAD["old"] + SHORTEST_OLD) * os.path.exists(ROOT + "/old.kept")
        phase = ((left - for_old) / rounds_left - OVERHEAD["new"]) / 2
        floor = min(140, (left / rounds_left - OVERHEAD["new"]) / 2)
        return int(min(LONGEST, max(phase, floor))), min(left + 30, 860)
    if left < rounds_left * (OVERHEAD["new"] + 2 * 140) + OVERHEAD["old"] + SHORTEST_OLD:
        return 0, 0
    phase = left / rounds_left - OVERHEAD["new"] - 2 * LONGEST - OVERHEAD["old"]
    phase = int(min(LONGEST, max(phase, SHORTEST_OLD)))
    return phase, phase + 300


def run(side, checkout):
    state = json.load(open(ROOT + "/state")) if os.path.exists(ROOT + "/state") else {"old": 0, "new": 0, "overhead": {}}
    OVERHEAD.update(state["overhead"])
    phase, limit = plan(side, max(1, 3 - state[side]))
    state[side] += 1
    json.dump(state, open(ROOT + "/state", "w"))
    if side == "old" and state[side] == 1:
        print(open(ROOT + "/fill.txt").read(), re.search(r"model name.*", open("/proc/cpuinfo").read())[0], os.uname().release)
    if phase <= 0 or not os.path.exists(f"{ROOT}/{side}.kept"):
        sys.exit(f"not run: phase {phase}s; " + log(side)[-500:])
    if free_gb() < 22:
        drop_cache("old" if side == "new" else "new")
    if side == "new" and free_gb() < 8:
        subprocess.run(["rm", "-rf", "--one-file-system", ROOT + "/old", ROOT + "/old.kept"])
    hints = ["0", "1s"] if side == "new" else ["0"]
    idle = sample()
    process = start(side, checkout, limit, "16GiB", "--duration", f"{phase}s", "--prefetch", ",".join(hints))
    samples = []
    least_free = free_gb()
    while process.poll() is None:
        time.sleep(1)
        least_free = min(least_free, free_gb())
        if "no hints" in log(side):
            samples.append(sample())
    took = time.time() - idle[0]
    state["overhead"][side] = took - phase * len(hints)
    json.dump(state, open(ROOT + "/state", "w"))
    if os.path.getsize(f"{ROOT}/{side}.json") == 0:
        sys.exit(f"exit {process.returncode} after {took:.0f}s, {least_free}G free: " + log(side)[-1200:])
    summarize(json.load(open(f"{ROOT}/{side}.json")))
    during = samples[30:len(hints) * (phase + 30) - 2]
    if len(during) > 1:
        rate = (during[-1][1] - during[0][1]) / (during[-1][0] - during[0][0]) / 2**20
        print(f"disk {rate:.1f}MiB/s files {max(s[2] for s in during) - idle[2]}", end=" ")
    print(f"least free {least_free}G took {took:.0f}s exit {process.returncode}")
    sys.exit(process.returncode)


def spread(times):
    times = sorted(float("inf") if t is None else t for t in times)
    return "/".join(f"{times[(len(times) * p + 99) // 100 - 1]:.0f}" for p in (50, 90, 99, 100)) if times else "-"


def summarize(report):
    for phase in report["phases"]:
        requests = phase["samples"]
        served = [s for s in requests if s["latency_ms"] is not None]
        slow = sorted((s for s in served if s["latency_ms"] > 500), key=lambda s: -s["latency_ms"])
        print(f"[{phase['name']}] {phase['seconds']:.0f}s n={len(requests)} unserved={len(requests) - len(served)}",
              spread(s["latency_ms"] for s in requests), f"cpu={phase['per_request'].get('cpu_ms', 0):.0f}",
              f"stored={phase['per_request']['stored_bytes'] / 2**20:.1f}M busy={phase['serving_share']:.2f}")
        for tier in sorted({s.get("woke_from", "") for s in served}):
            times = [s["latency_ms"] for s in served if s.get("woke_from", "") == tier]
            print(f" {tier} n={len(times)} {spread(times)} >500:{sum(t > 500 for t in times)}")
        waits = [s.get("behind_ms", 0) for s in served]
        print(f" behind n={sum(w > 0 for w in waits)} {spread(waits)} rest", spread(s["latency_ms"] - w for s, w in zip(served, waits)))
        tools = collections.Counter(name(s) for s in slow)
        print(f" >150:{sum(s['latency_ms'] > 150 for s in served)} >500:{len(slow)}", *(f"{t}={n}" for t, n in tools.most_common(12)))
        print(" top", *(f"{name(s)},{s.get('woke_from', '')[:3]},{s['latency_ms']:.0f},q{s['timing_ms'].get('queue', 0):.0f}" for s in slow[:6]))
    notes = " ".join(report["notes"])
    print("node-memory", *re.findall(r"memory of (\w+)", notes), "held", *re.findall(r"held (\S+ \w+)", notes))
    print(f"actors={report['actors']} workers={report['workers']} checked={report['checked']} wrong={len(report['wrong'] or [])}",
          f"rollbacks={report['rollbacks']} store={report.get('store_bytes', 0) >> 30}G", str(report["wrong"] or "")[:200])


def name(request):
    kind = ("ts", "py", "cpp")[int(request["actor"].rsplit("-", 1)[1]) % 3]
    return f"{kind}.{request['group'].split()[-1]}"


{"build": build, "fill": fill, "run": run}[sys.argv[1]](*sys.argv[2:])
