"""An export takes the actor's memory at one moment and its timers at a later one, so the imported guest can wait for a timer that it
does not have.

The router that exports stalls for 2.5 s, and a later request through another router cancels the timer meanwhile. --control stalls no
router.
"""

import os
import signal
import threading
import time

from rigs.script import CONTROL, Unable, main
from rigs.up import Cluster, temp_folder


def test():
    temp = temp_folder()
    c = Cluster(temp + "/cluster").start("--nodes", "2", "--store", temp + "/store")
    c.make_template()
    c.create("alice")
    holder = c.ask("alice", "/arm", "report=2040-01-01T00:00:00Z")[0]["Torpor-Node"]
    nodes = c.processes("node")
    near = next(i for i, p in enumerate(nodes) if p["name"] == holder)
    far = 1 - near
    exported = []
    calls = [
        threading.Thread(
            target=c.ask, args=("alice", "/sleep", "1.5"), kwargs={"router": near}
        ),  # The export waits for its turn behind this.
        threading.Thread(target=lambda: exported.extend(c.call("POST", "/v1/actors/alice/export", router=far, Torpor_Wait="1m"))),
    ]
    for call in calls:
        call.start()
        time.sleep(0.5)
    try:
        if CONTROL:
            calls[1].join()
        else:
            os.kill(nodes[far]["pid"], signal.SIGSTOP)
        c.ask("alice", "/arm", "report=off", router=near)
        time.sleep(1.5)
    finally:
        os.kill(nodes[far]["pid"], signal.SIGCONT)
    for call in calls:
        call.join()
    if exported[0] != 200:
        raise Unable(f"the export got {exported}")

    c.ok("POST", "/v1/actors/moved/import", exported[2])
    remembered = sorted(c.ask("moved", "/timers")[1]["remembered"])
    listed = sorted(t["name"] for t in c.ok("GET", "/v1/actors/moved/timers")[1]["timers"])
    return set(remembered) <= set(listed), f"the imported guest waits for the timers {remembered}, and the cluster has {listed}"


main(test)
