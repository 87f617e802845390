#!/usr/bin/env python3
"""A node's own disk is nearly full, and the store is healthy and has room. Four actors of 200 MiB each rewrite their memory and sleep for 8 s.

Short requests to a small actor, one each second, must go on being answered. In the control, the disk has room.
"""
import os
import shutil
import time

from load import Load
from rig import CONTROL, main, run, spawn, until


def test(c):
    disk = os.path.join(c.dir, "node-1")
    os.makedirs(disk)
    run("mount", "-t", "tmpfs", "-o", "size=3G", "limits-node", disk)
    c.start("--workers", "3", "--node-memory", "1GiB", "--routers", "1")
    c.template("large", "--env", "WORDS=256")
    c.template("small")
    load, large = Load(c), [f"large-{i}" for i in range(4)]
    c.create("large", *large)
    c.create("small", "small")
    load.ask("small", label="first")
    for name in large:
        load.ask(name, "size=200", wait=60, label="first")
        c.must("POST", f"/v1/actors/{name}/pause?drop=true")
    if not CONTROL:
        run("mount", "-o", f"remount,size={shutil.disk_usage(disk).used + (30 << 20)}", disk)
    jobs = [spawn(load.ask, name, "dirty=200&sleep=8000", wait=150, label="job") for name in large]
    began = time.time()
    while any(job.is_alive() for job in jobs) and time.time() - began < 70:
        time.sleep(1)
        spawn(load.ask, "small", label="short")
    took, done = time.time() - began, sum(r.ok for r in load.replies if r.label == "job")
    until(lambda: all(name != "small" for name, *_ in list(load.open.values())), 12)
    short = [r for r in load.replies if r.label == "short"]
    refused = sum(not r.ok for r in short)
    run("mount", "-o", "remount,size=3G", disk)
    return refused <= len(short) / 10, f"{refused} of {len(short)} short requests were refused after 10 s, and {done} of 4 jobs of 8 s had ended after {took:.0f} s"


main(test)
