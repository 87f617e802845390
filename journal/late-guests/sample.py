"""Prints, every 10 s, how long each kind of thread under a cpu cgroup (v1) ran, and how long it waited for a processor."""

import collections
import glob
import sys
import time


def read(path: str) -> str:
    try:
        with open(path) as f:
            return f.read()
    except OSError:
        return ""


def kind(folder: str, tid: str) -> str:
    args = read(f"/proc/{tid}/cmdline").split("\0")
    name = args[0].split("/")[-1][:14] or "stub"
    if name == "torpor":
        name = args[1]
    return ("servers/" if "torpor-servers" in folder else "guests/" if "/torpor-" in folder else "") + name


last: dict[str, list[int]] = {}
while True:
    sums: dict[str, list[int]] = collections.defaultdict(lambda: [0, 0, 0])
    for _ in range(5):
        time.sleep(2)
        for tasks in glob.glob(sys.argv[1] + "/**/tasks", recursive=True):
            for tid in read(tasks).split():
                now = [int(n) for n in read(f"/proc/{tid}/schedstat").split()]
                before, last[tid] = last.get(tid) or [0, 0, 0], now
                if now and now != before:
                    total = sums[kind(tasks, tid)]
                    total[:] = [t + n - b for t, n, b in zip(total, now, before)]
    print(time.strftime("%T"), *(f"{k} ran {r / 1e9:.1f} waited {w / 1e9:.1f} turns {n};" for k, (r, w, n) in sorted(sums.items()) if r + w > 1e8), flush=True)
