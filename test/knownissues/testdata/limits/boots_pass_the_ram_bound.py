#!/usr/bin/env python3
"""Eight new actors get their first requests at once, on a node of 2 GiB. Their server loads 600 MiB before it listens.

The node must keep near its bound. In the control, the server listens first, and loads as much in its first request.
"""
import time

from load import Load, follow_ram
from rig import CONTROL, Unable, main

BOUND, SIZE = 2048, 600


def test(c):
    c.start("--node-memory", f"{BOUND}MiB")
    work = f"size={SIZE}&cpu=1000"
    c.template("t", "--env", "WORDS=16", *([] if CONTROL else ["--env", "START=?" + work]))
    load, names = Load(c), [f"a{i}" for i in range(8)]
    c.create("t", *names)
    samples = follow_ram(c.nodes[0])
    load.each(lambda name: load.ask(name, work if CONTROL else "", wait=100), names, len(names))
    time.sleep(3)
    if not all(r.ok for r in load.replies):
        raise Unable(load.replies)
    peak, allowed = max(mib for _, mib in samples), BOUND + BOUND // 6
    over = [at for at, mib in samples if mib > allowed]
    return not over, f"the guests' memory alone reached {peak} MiB on a node of {BOUND} MiB" + (f", and was over {allowed} for {over[-1] - over[0]:.1f} s" if over else "")


main(test)
