"""A request to a held actor goes on while the registry's leader is frozen or slow.

For 16 s the leader runs for only 4 ms at a time, with stops of 350 ms, which is too short for an election. The actor is saved every 3
s.
--control has the same slow leader, and saves the actor every hour.
"""

import signal
import time

from rigs.deployed import Cluster
from rigs.script import CONTROL, beside, main, say


def test():
    c = Cluster()
    c.deploy()
    c.template("--checkpoint-every", "1h" if CONTROL else "3s")
    c.create("a")
    leader, end = c.leader(), time.time() + 16

    def slow_down():
        while time.time() < end:
            leader.send(signal.SIGSTOP)
            time.sleep(0.35)
            leader.send(signal.SIGCONT)
            time.sleep(0.004)

    slowing, took = beside(slow_down), []
    while time.time() < end:
        took.append(c.must("POST", "a/http/", "").took)
        time.sleep(0.01)
    slowing()
    say(*(line for line in c.call("GET", "/metrics").body.decode().splitlines() if line.startswith("torpor_save_seconds_sum")))
    late = [round(t, 2) for t in took if t > 0.25]
    return (
        len(late) < 2,
        f"of {len(took)} requests to a held actor, the median took {sorted(took)[len(took) // 2]:.3f} s, "
        f"and {len(late)} took over 0.25 s: {late}",
    )


main(test)
