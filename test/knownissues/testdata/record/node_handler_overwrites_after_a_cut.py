#!/usr/bin/env python3
"""A serial request that has been cut still holds up the next one (promises 40 and 712), also on Node's own server.

A timer's call reads a counter, works for 12 s, and writes the counter plus 1. Meanwhile the only node is stopped with SIGTERM, and started again.
The next request adds 100 durably. With --control there is no restart.
"""
import signal
import time

import rig


def test(c):
    c.start("--nodes", "1")
    c.template("app", "--rootfs", "build/rootfs.tar", guest="guest.js", command=("node", "-e", "eval(fs.readFileSync('/guest.py','utf8'))"))
    c.must("PUT", "/v1/actors/a", {"template": "app"})

    def ask(path, **more):
        return c.must("POST", "/v1/actors/a/http/" + path, Torpor_Wait="30s", **more)

    ask("arm/12")
    if not rig.until(lambda: ask("add/0", Torpor_Port="8081").json()["active"], 30):
        raise rig.Unable("the timer's call has not begun")
    if not rig.CONTROL:
        if not c.nodes[0].end(signal.SIGTERM):
            raise rig.Unable("the node did not stop")
        c.nodes[0].revive()
        rig.until(lambda: c.call("GET", "/v1/actors/a").ok, 60)
    ask("add/100", Torpor_Durable="true")
    while (last := ask("add/0")).json()["active"]:
        time.sleep(0.5)
    state = last.json()
    return state["n"] >= 100 and state["most"] == 1, f"after a durable n += 100 the guest has {state}, with {last.number('rollbacks')} rollbacks"


rig.main(test)
