#!/usr/bin/env python3
"""One of two lone routers is cut off from the registry and the store, which the nodes reach. It can wake no actor, so /readyz must tell the load balancer.

The control cuts one of two nodes off in the same way."""
import subprocess
import time

from rig import CONTROL, Cluster, cleanups, main, need, until


def test():
    c = Cluster()
    c.deploy(nodes=2)
    c.add_router(8)
    c.add_router(9)
    c.template()
    c.create("a")
    c.must("POST", "a/pause?drop=true")
    cut = 2 if CONTROL else 8
    ports = "{ 7430, 7640-7643 }"
    subprocess.run(["nft", f"table inet cut {{ chain out {{ type filter hook output priority 0; meta skgid {4240 + cut} tcp dport {ports} drop; }}; }}"], check=True)
    cleanups.append(lambda: subprocess.run(["nft", "flush ruleset"]))
    began = time.time()
    noticed = until(lambda: c.call("GET", "/readyz", node=cut).status != 200, 45)
    took, request = time.time() - began, c.ask("a", "", node=cut, Torpor_Wait="3s")
    need((noticed or request.status != 200) and c.ask("a", "", node=9, Torpor_Wait="1m").status == 200, "the cut is not as meant")
    return noticed, f"/readyz gives {'503' if noticed else '200'} after {took:.0f} s of the cut, and a request there gets {request}"


main(test)
