"""`"ttl": "never"` ends an expiry, and an actor under a hold is not put to sleep.

An actor with an expiry outlives a rebuild. Its expiry is then ended, and it asks for a hold that lasts beyond the old time.
With --control the node is only restarted, and the registry is not rebuilt.
"""

import os
import shutil
import time

from rigs.faults import Cluster
from rigs.script import CONTROL, Unable, main, until


def test():
    c = Cluster()
    c.start("--workers", "2")
    c.template("app")
    c.must("PUT", "/v1/actors/a", {"template": "app", "ttl": "20s"})
    expiry = time.time() + 20
    c.nodes[0].end(15)
    if not CONTROL:
        shutil.rmtree(os.path.join(c.nodes[0].dir, "registry"))
    c.nodes[0].revive()
    until(lambda: c.call("GET", "/v1/actors/a").ok, 30)
    print("expires after the PATCH:", c.must("PATCH", "/v1/actors/a", {"ttl": "never"}).json().get("expires"))
    print("timers:", c.must("GET", "/v1/actors/a/timers").json())
    c.must("POST", "/v1/actors/a/http/do?hold=120", Torpor_Wait="30s")
    if time.time() > expiry - 2:
        raise Unable("the machine was too slow")
    time.sleep(expiry + 14 - time.time())
    state = c.must("GET", "/v1/actors/a").json()["state"]
    asked = time.time()
    links = c.must("POST", "/v1/actors/a/http/do?audit=1").json()["links"]
    still = asked - max(link["t"] for link in links if link["k"] == "tick" and link["t"] < asked)
    return state != "asleep", f"in the middle of a hold of 120 s the actor was {state}, and its work had stood still for {still:.1f} s"


main(test)
