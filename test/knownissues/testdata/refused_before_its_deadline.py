"""A request to a sleeping actor is held up to its deadline.

One router is cut off from the registry's members for 15 s. After 7 s it gets a request with an issued token and a Torpor-Wait of 60
s.
Half a second later an admin calls another actor through it. With --control the first request has the admin's token too.
"""

import time

from rigs.faults import Cluster
from rigs.script import CONTROL, Unable, main, spawn

WAIT = 60


def test():
    c = Cluster()
    c.start("--nodes", "3", "--netns")
    c.template("app")
    for name in ("a", "other"):
        c.must("PUT", f"/v1/actors/{name}", {"template": "app"})
    token = "Bearer " + (c.token if CONTROL else c.must("POST", "/v1/tokens", {"prefix": "a"}).json()["token"])
    c.must("POST", "/v1/actors/a/http/do", Authorization=token, Torpor_Wait="60s")
    c.must("POST", "/v1/actors/a/pause", Torpor_Wait="60s")
    replies = []
    c.lose_packets([c.nodes[0]], c.members, True)
    try:
        time.sleep(7)
        asking = spawn(
            lambda: replies.append(c.call("POST", "/v1/actors/a/http/do", Authorization=token, Torpor_Wait=f"{WAIT}s", patience=WAIT + 15))
        )
        time.sleep(0.5)
        spawn(c.call, "POST", "/v1/actors/other/http/do", Torpor_Wait="30s")
        time.sleep(7.5)
    finally:
        c.lose_packets([c.nodes[0]], c.members, False)
    asking.join()
    reply, took = replies[0], replies[0].end - replies[0].start
    if not reply.status:
        raise Unable(f"the request got {reply}")
    print(reply if reply.code else reply.status)
    print("the next request gets", c.call("POST", "/v1/actors/a/http/do", Authorization=token).status)
    return reply.ok or took >= WAIT, f"a request with a wait of {WAIT} s got {reply.status} {reply.code} after {took:.1f} s"


main(test)
