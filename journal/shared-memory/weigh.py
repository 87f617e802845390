#!/usr/bin/env python3
"""weigh.py FOLDER: prints, every 3 s, what the RAM of the sandboxes of the node that runs in FOLDER consists of.

It leaves out spares. Each figure is the mean for one sandbox, in MiB. It needs cgroup v1.
"""
import glob
import os
import re
import sys
import time

MIB = 1 << 20


def read(path: str) -> str:
    with open(path) as file:
        return file.read()


def field(text: str, name: str) -> int:
    found = re.search(rf"^{name}:?\s+(\d+)", text, re.M)
    return int(found[1]) if found else 0


def weigh(pid: str) -> dict[str, float]:
    files = [path for path in glob.glob(f"/proc/{pid}/fd/*") if "memfd:runsc-memory" in os.readlink(path)]
    pages = sum({os.stat(path).st_ino: os.stat(path).st_blocks * 512 for path in files}.values())
    group = "/sys/fs/cgroup/memory" + re.findall(r":memory:(.*)", read(f"/proc/{pid}/cgroup"))[0]
    stat = read(group + "/memory.stat")
    heap = field(read(f"/proc/{pid}/status"), "RssAnon") << 10
    parts = {
        "guest": pages,
        "sentry": heap,
        "stubs": field(stat, "rss") - heap,
        "shmem": field(stat, "shmem"),
        "files": field(stat, "active_file") + field(stat, "inactive_file"),
        "kernel": int(read(group + "/memory.kmem.usage_in_bytes")),
        "cgroup": int(read(group + "/memory.usage_in_bytes")),
    }
    return {name: size / MIB for name, size in parts.items()} | {"processes": len(read(group + "/cgroup.procs").split())}


def children(folder: str) -> list[str]:
    for path in glob.glob("/proc/[0-9]*/cmdline"):
        try:
            if f"node\0--name\0node-1\0--dir\0{folder}" in read(path):
                return " ".join(map(read, glob.glob(os.path.dirname(path) + "/task/*/children"))).split()
        except (OSError, UnicodeError):
            pass
    return []


began = time.time()
while pids := children(sys.argv[1]):
    rows = []
    for pid in pids:
        try:
            rows.append(weigh(pid))
        except OSError:
            pass
    if rows := [row for row in rows if row["guest"] > 0.1]:
        means = " ".join(f"{name}={sum(row[name] for row in rows) / len(rows):.1f}" for name in rows[0])
        print(f"{time.time() - began:3.0f}s n={len(rows)} {means}", flush=True)
    time.sleep(3)
