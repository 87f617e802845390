"""A timer of a concurrent actor must fire on time, though the guest is still working on the call of an earlier one.

The call of the first timer takes the guest 14 s. The second is due 2 s after the first. --control has the first answered at once.
"""

import time

from rigs.notes import Cluster
from rigs.script import CONTROL, main, need, until


def test():
    with Cluster() as cluster:
        cluster.template("app", "--concurrent")
        cluster.create("alice", "app")
        first = "job" if CONTROL else "job-slow14"
        need(cluster.op("alice", f"timer={first}%3D1s,tick%3D3s").ok, "the timers were not set")
        time.sleep(4)
        began = time.time()
        need(cluster.op("alice").ok and time.time() - began < 1, "an ordinary request was slow too")
        fired = need(until(lambda: [n for n in cluster.notes("alice") if n[2:4] == ["fired", "tick"]], 40, 0.5), "the timer never fired")
        late = fired[0][5] - cluster.notes("alice")[0][4] - 3
        return (
            late < 3,
            f"the second timer fired {late:.1f} s after its time, in an actor that was awake and answered other requests at once",
        )


main(test)
