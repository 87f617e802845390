#!/usr/bin/env python3
"""Each line that is appended to a file of a FUSE mount is there once, though a checkpoint comes during a slow chmod of it.

It is a race, so twelve actors play it. With --control no checkpoint comes.
"""
import time

import rig

ACTORS = 12


def test(c):
    c.start("--nodes", "1", "--workers", str(ACTORS), "--checkpoint-every", "5m" if rig.CONTROL else "2s")
    c.template("app", guest="fuse_guest.py")
    results = []

    def play(path):
        c.must("PUT", path, {"template": "app"})
        c.must("POST", path + "/http/result", Torpor_Wait="30s", Torpor_Durable="true")
        c.must("POST", path + "/http/run/chmod/append", Torpor_Wait="30s")
        for _ in range(8):
            time.sleep(3)
            result = c.must("POST", path + "/http/result", Torpor_Wait="20s").json()
            if result["done"]:
                return results.append(result)

    for thread in [rig.spawn(play, f"/v1/actors/a{n}") for n in range(ACTORS)]:
        thread.join()
    wrong = sum(bool(result["missing"] or result["twice"]) for result in results)
    if not wrong and len(results) < ACTORS:
        raise rig.Unable("an actor's appends did not end")
    return not wrong, f"{wrong} of {len(results)} files lack a line, or have one twice"


rig.main(test)
