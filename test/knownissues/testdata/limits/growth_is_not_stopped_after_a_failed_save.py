#!/usr/bin/env python3
"""Two of four store servers are down, so the saves of eight small actors fail. Each then gets a request that takes 600 MiB, on a node of 2 GiB.

The node must keep near its bound. In the control, no server is down.
"""
import time

from load import Load, follow_ram
from rig import CONTROL, Unable, main, spawn

BOUND, SIZE = 2048, 600


def test(c):
    c.start("--node-memory", f"{BOUND}MiB", "--routers", "1")
    c.template("t", "--env", "WORDS=16")
    load, names, down = Load(c), [f"a{i}" for i in range(8)], [] if CONTROL else c.stores[:2]
    c.create("t", *names)
    load.each(lambda name: load.ask(name, "size=4"), names)
    for server in down:
        server.end()
    time.sleep(14)
    samples = follow_ram(c.nodes[0])
    jobs = [spawn(load.ask, name, f"size={SIZE}&cpu=500", wait=10, label="job") for name in names]
    time.sleep(20)
    peak, allowed = max(mib for _, mib in samples), BOUND + BOUND // 6
    over = [at for at, mib in samples if mib > allowed]
    for server in down:
        server.revive()
    for job in jobs:
        job.join(60)
    if not any(r.ok for r in load.replies if r.label == "job"):
        raise Unable(load.replies[-1])
    return not over, f"the guests' memory alone reached {peak} MiB on a node of {BOUND} MiB" + (f", and was over {allowed} for {over[-1] - over[0]:.1f} s of 20" if over else "")


main(test)
