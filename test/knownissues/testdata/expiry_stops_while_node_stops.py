"""While one of two nodes has SIGTERM and waits for a slow request, no actor of the cluster expires, though the other node serves.
With --control the node gets no signal.
"""

import os
import signal
import threading
import time

from rigs.script import CONTROL, main
from rigs.tenants import Cluster


def test():
    with Cluster(nodes=2) as cluster:
        admin, leaving = cluster.admin, cluster.nodes()[1]
        admin.template("app", "--warm")
        admin.create("slow", "app")
        admin.must("POST", "/v1/actors/slow/resume?node=" + leaving["name"])
        threading.Thread(
            target=lambda: admin.call("POST", "/v1/actors/slow/http/", f"time.sleep({15 if CONTROL else 40})"), daemon=True
        ).start()
        time.sleep(2)
        if not CONTROL:
            os.kill(leaving["pid"], signal.SIGTERM)
        time.sleep(2)
        admin.create("trial", "app", ttl="3s")
        due, served = time.time() + 3, 0
        while time.time() < due + 60 and (answer := admin.call("POST", "/v1/actors/trial/http/", "out = 1")).status != 404:
            served += answer.ok and time.time() > due
            time.sleep(0.5)
        late = time.time() - due
        return late < 8, f"the actor was deleted {late:.1f} s after its expiry, and answered {served} requests in that time"


main(test)
