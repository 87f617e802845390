"""A timer that the guest remembers fires. With --control the rewind comes before the timer has fired."""

import time

from rigs.faults import Cluster
from rigs.script import CONTROL, main, until


def begin(c, *flags, nodes="1"):
    c.start("--nodes", nodes, "--checkpoint-every", "1s" if "--concurrent" in flags else "10s")
    c.template("app", *flags)
    c.must("PUT", "/v1/actors/a", {"template": "app"})
    ask(c)


def ask(c, query="", **more):
    return c.must("POST", "/v1/actors/a/http/do?audit=1&" + query, Torpor_Wait="60s", **more)


def steer(c, op, body=b"", **more):
    return c.must("POST", "/v1/actors/a/" + op, body, Torpor_Wait="60s", **more)


def test():
    c = Cluster()
    begin(c)
    ask(c, "timer=t%3D4s")
    steer(c, "snapshot", {"name": "ready"})
    time.sleep(0 if CONTROL else 6)
    steer(c, "rewind", {"snapshot": "ready"})
    fired = until(lambda: any("timer" in link for link in ask(c).json()["links"]), 15, 1)
    return fired, f"the rewound guest remembers a timer, and has had its call: {fired}"


main(test)
