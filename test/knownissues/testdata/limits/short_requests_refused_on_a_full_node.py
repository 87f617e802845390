#!/usr/bin/env python3
"""Builds fill a node, and more builds wait for it. Short requests to small actors must still get through.

The control has the same builds at work, and none that waits.
"""
import collections
import time

from load import Load
from rig import CONTROL, main, spawn


def test(c):
    c.start("--workers", "3", "--node-memory", "1GiB", "--node-cache", "2GiB")
    c.template("build", "--env", "WORDS=16")
    c.template("small")
    load = Load(c)
    builds, small = [f"build-{i}" for i in range(30)], [f"small-{i}" for i in range(40)]
    c.create("build", *builds)
    c.create("small", *small)
    load.each(lambda name: load.ask(name, "size=200", wait=60, label="first"), builds, 2)
    load.each(lambda name: (load.ask(name, wait=60, label="first"), c.call("POST", f"/v1/actors/{name}/pause?drop=true")), small, 2)
    for name in builds[:7] if CONTROL else builds:
        spawn(load.ask, name, "read=200&stream=100000&cpu=100", wait=300, label="build", patience=400)
        time.sleep(0.2)
    time.sleep(25)
    for name in small + small[:10]:
        r = load.ask(name, wait=10, label="short")
        time.sleep(max(0, 1 - (r.end - r.start)))
        if time.time() - load.t0 > 170:
            break
    short = [r for r in load.replies if r.label == "short"]
    refused = [r for r in short if not r.ok]
    return len(refused) <= len(short) / 4, f"{len(refused)} of {len(short)} short requests, sent one at a time, were refused: {dict(collections.Counter(r.code for r in refused))}"


main(test)
