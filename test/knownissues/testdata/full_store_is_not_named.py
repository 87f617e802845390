"""A request that a full store holds up is refused with the cause in its detail.

A lone node's store is a small tmpfs, which is filled. A snapshot waits for its actor's save, and a request arrives behind it.
With --control there is no snapshot, and the request waits for the overdue save itself.
"""

import os
import time

from rigs.faults import Cluster, fill, run, unfill
from rigs.script import CONTROL, Unable, main, spawn


def test():
    c = Cluster()
    store = os.path.join(c.disk, "store")
    os.mkdir(store)
    run("mount", "-t", "tmpfs", "-o", "size=1G,mode=0700", "tmpfs", store)
    c.start("--workers", "2", "--checkpoint-every", "1s", "--store", store)
    c.template("app")
    c.must("PUT", "/v1/actors/a", {"template": "app"})
    fill(store, 8 << 20)
    c.must("POST", "/v1/actors/a/http/do?grow=8", Torpor_Wait="30s")
    if not CONTROL:
        spawn(c.call, "POST", "/v1/actors/a/snapshot", {"name": "s"}, Torpor_Wait="20s")
    time.sleep(6)
    reply = c.call("POST", "/v1/actors/a/http/do", Torpor_Wait="2s")
    unfill(store)
    if reply.code != "not_delivered":
        raise Unable(f"the request got {reply}")
    return b"the store is full" in reply.body, reply.json()["detail"]


main(test)
