#!/usr/bin/env python3
"""XRB-1. A rebase waits for its turn past its Torpor-Wait, and its actor goes to sleep meanwhile. It must then be made, or get `overloaded`.

The control has the actor asleep from the start."""
import time
from rig import CONTROL, Cluster, beside, main, say


def test():
    c = Cluster()
    c.deploy()
    c.add_router(9)
    c.template()
    c.template(name="u")
    c.template(name="slow", start="if os.path.exists('/data/x'): time.sleep(16); os._exit(1)")
    for a in "abc":
        c.create(a, "append('/data/x', 1)")
    slow = [beside(c.rebase, a, "slow", "/data") for a in "ab"]
    time.sleep(1)
    c.run("c", "append('/data/x', 2)")
    if CONTROL:
        c.must("POST", "c/pause")
    third = beside(c.rebase, "c", "u", "/data", Torpor_Wait="10s")
    time.sleep(0.5)
    say("a request through the same router:", c.ask("c", "", Torpor_Wait="1s"))
    if not CONTROL:
        say("a request through another:", c.ask("c", "append('/data/x', 3)", node=9, Torpor_Wait="3s"))
        say("a pause through that:", c.call("POST", "/v1/actors/c/pause", node=9, Torpor_Wait="3s"))
    answer = third()
    say(answer, [s().status for s in slow], c.run("c", "out = [os.environ['TEMPLATE'], lines('/data/x')]"))
    return answer.status == 200, f"a rebase that waited for its turn got {answer}"


main(test)
