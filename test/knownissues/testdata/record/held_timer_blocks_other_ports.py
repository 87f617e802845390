#!/usr/bin/env python3
"""Requests to another port wait for no response (api.md). No client sends a serial request here.

A timer's call works for minutes. With --control a client's request does. With --stop the only node is restarted in the timer's call.
"""
import signal
import sys
import time

import rig


def test(c):
    c.start("--nodes", "1")
    c.template("app", command=("python3", "/guest.py", "threads"))
    c.must("PUT", "/v1/actors/a", {"template": "app"})
    rig.spawn(c.call, "POST", "/v1/actors/a/http/" + ("work/30" if rig.CONTROL else "arm/900"), Torpor_Wait="30s")
    time.sleep(3)
    if "--stop" in sys.argv:
        if not c.nodes[0].end(signal.SIGTERM):
            raise rig.Unable("the node did not stop")
        c.nodes[0].revive()
        rig.until(lambda: c.call("GET", "/v1/actors/a").ok, 60)
    statuses, end = [], time.time() + 25
    while time.time() < end:
        statuses.append(c.call("POST", "/v1/actors/a/http/add/0", Torpor_Wait="2s", Torpor_Port="8081").status)
        time.sleep(1)
    return set(statuses) == {200}, f"requests to port 8081 got {statuses}"


rig.main(test)
