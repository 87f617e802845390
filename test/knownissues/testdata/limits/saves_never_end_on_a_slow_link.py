#!/usr/bin/env python3
"""A node can send 32 Mbit/s. Six actors each change 22 MiB at once, and three copies of all that need about 110 s.

They must be saved in not much more than that. In the control, the same actors make the same changes one after another.
"""
import json
import os
import time

from load import Load
from rig import CONTROL, main, run, spawn

RATE, LIMIT = os.environ.get("RATE", "32mbit"), int(os.environ.get("LIMIT", 190))


def test(c):
    c.start("--nodes", "3", "--netns")
    c.template("t")
    load, names, node = Load(c), [f"a{i}" for i in range(6)], c.nodes[0]
    c.create("t", *names)
    for name in names:
        c.must("POST", f"/v1/actors/{name}/resume?node={node.name}")
        load.ask(name, Torpor_Durable="true", node=node)
        c.must("POST", f"/v1/actors/{name}/resume?node={node.name}")

    def sent():
        return json.loads(node.ip("-s", "-j", "link", "show", "eth0"))[0]["stats64"]["tx"]["bytes"] >> 20

    run("tc", "-n", node.netns, "qdisc", "add", "dev", "eth0", "root", "tbf", "rate", RATE, "burst", "64k", "latency", "200ms")
    before, load.t0, saved = sent(), time.time(), []

    def change(name):
        c.call("POST", f"/v1/actors/{name}/resume?node={node.name}")
        r = load.ask(name, "size=22", Torpor_Durable="true", node=node, patience=LIMIT + 5)
        if not load.over:
            load.say(name, r)
        saved.extend([name] * r.ok)
    load.watch(15, ("torpor_save_failures", "torpor_lease_lapses", "torpor_unsaved_age", "torpor_cut_off"))
    spawn(load.each, change, names, 1 if CONTROL else len(names)).join(LIMIT)
    saw = f"{len(saved)} of {len(names)} durable requests were answered in {time.time() - load.t0:.0f} s, in which the node sent {sent() - before} MiB for 396"
    holds, load.over = len(saved) == len(names), True
    run("tc", "-n", node.netns, "qdisc", "del", "dev", "eth0", "root")
    counts = [c.must("GET", "/v1/actors/" + name).json()["rollbacks"] for name in names]
    return holds and not any(counts), f"{saw}; rollbacks {counts}"


main(test)
