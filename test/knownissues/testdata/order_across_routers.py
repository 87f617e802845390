"""Requests run in the order of their arrival, whichever router has them. With --control all use one router."""

import time

from rigs.faults import Cluster
from rigs.script import CONTROL, main, spawn


def begin(c, *flags, nodes="1"):
    c.start("--nodes", nodes, "--checkpoint-every", "1s" if "--concurrent" in flags else "10s")
    c.template("app", *flags)
    c.must("PUT", "/v1/actors/a", {"template": "app"})
    ask(c)


def ask(c, query="", **more):
    return c.must("POST", "/v1/actors/a/http/do?audit=1&" + query, Torpor_Wait="60s", **more)


def test():
    c = Cluster()
    begin(c, nodes="3")
    replies, threads = {}, []
    for name, node, path in [
        ("slow", 0, "http/do?slow=2"),
        ("snapshot", 0, "snapshot"),
        ("first", 0, "http/do"),
        ("second", int(not CONTROL), "http/do"),
    ]:
        threads.append(
            spawn(
                lambda name=name, node=node, path=path: replies.update({name: c.must("POST", "/v1/actors/a/" + path, {"name": "s"}, node)})
            )
        )
        time.sleep(0.5)
    for thread in threads:
        thread.join()
    first, second = replies["first"].number("seq"), replies["second"].number("seq")
    return first < second, f"a request got seq {first}, and one that arrived 0.5 s later got seq {second}"


main(test)
