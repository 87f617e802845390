#!/usr/bin/env python3
"""A guest answers 202 at once, and reads a body of 16 MB as fast as it can process it. Meanwhile new actors boot on all workers.

The guest must get the whole body, and the client its answer. The control boots no actor.
"""
import time

from load import Load
from rig import CONTROL, main, spawn

SIZE = 16 << 20


def test(c):
    c.start("--workers", "2", "--node-memory", "2GiB")
    c.template("sink")
    c.template("slow", "--env", "START=?busy=14000&creep=1")
    load = Load(c)
    c.create("sink", "sink")
    c.create("slow", "new-0", "new-1")
    load.ask("sink")
    upload = spawn(load.ask, "sink", "early=1&pace=40", body=b"x" * SIZE, label="upload")
    time.sleep(1)
    boots = [spawn(load.ask, f"new-{i}", wait=60) for i in range(0 if CONTROL else 2)]
    for thread in [upload, *boots]:
        thread.join()
    reply = next(r for r in load.replies if r.label == "upload")
    load.ask("sink", "sleep=3000", wait=60)
    log = c.must("GET", "/v1/actors/sink/http/log", Torpor_Wait="60s").body.decode()
    read = [int(line.split()[3]) for line in log.splitlines() if line.startswith("body " + reply.key)]
    return reply.ok and read == [SIZE], f"after {reply.end - reply.start:.1f} s the client had {reply}, and the guest read {read} of {SIZE} bytes"


main(test)
