#!/usr/bin/env python3
"""DSH-5. Two of three members are killed. The overview must tell a token that may only read of the outage.

The control's token is the admin's."""
from rig import CONTROL, Cluster, main, need, until


def test():
    c = Cluster()
    c.deploy()
    token = c.token if CONTROL else c.torpor("token", "create", "--read").stdout.strip()

    def overview(token):
        return c.call("GET", "/v1/overview", timeout=15, Authorization="Bearer " + token, Torpor_Wait="3s")

    need(until(lambda: overview(token).status == 200, 30), "the token sees no overview")
    for member in c.members[:2]:
        member.stop()
    need(until(lambda: overview(c.token).json.get("outage"), 60), "the admin is not told either")
    told = until(lambda: overview(token).json.get("outage"), 10)
    last = overview(token)
    for member in c.members[:2]:  # The node can then stop in order.
        member.start()
    return told, f"the admin is told of the outage, and the token gets {last}"


main(test)
