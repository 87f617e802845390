#!/usr/bin/env python3
"""EAS-8. 28 actors of 100 MiB each have one light wake from their packs, on a node of 1.5 GiB. Then all read their memory at once.

The node must keep its bound. In the control, they read it one after another.
"""
import time

from load import Load, guests_ram
from rig import CONTROL, Unable, main, spawn

BOUND, SIZE = 1536, 100


def test(c):
    names = [f"a{i}" for i in range(28)]
    c.start("--node-memory", f"{BOUND}MiB", "--workers", str(len(names)))
    c.template("t")
    load = Load(c)
    c.create("t", *names)

    def prepare(name):
        for query in (f"size={SIZE}", ""):
            load.ask(name, query, wait=100)
            c.must("POST", f"/v1/actors/{name}/pause?drop=memory", Torpor_Wait="60s")

    load.each(prepare, names, 2)
    node, samples = c.nodes[0], []

    def follow():
        while node.alive():
            with open(f"/proc/{node.pid}/status") as status:
                own = next(int(line.split()[1]) >> 10 for line in status if line.startswith("RssAnon:"))
            samples.append(own + guests_ram(node))
            time.sleep(0.05)

    spawn(follow)
    load.each(lambda name: load.ask(name, f"read={SIZE}&cpu=100", wait=100), names, 1 if CONTROL else len(names))
    if len(load.replies) < 3 * len(names) or not all(r.ok for r in load.replies):
        raise Unable([r for r in load.replies if not r.ok])
    peak = max(samples)
    return peak <= BOUND, f"the node and its guests' memory reached {peak} MiB, and its bound is {BOUND} MiB"


main(test)
