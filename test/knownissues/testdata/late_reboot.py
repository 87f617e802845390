"""A reboot that its client has given up, and whose series it has ended, must not give up the memory later.

The actor's node freezes just after it has accepted the reboot, for 4 s and then, with another actor, for 8 s. The client gets 504,
and ends its series.
With --taken-over the client also calls the actor meanwhile, which moves it. --control sends no reboot.
"""

import signal
import sys
import time

from rigs.deployed import Cluster
from rigs.script import CONTROL, beside, main, need, say


def play(c, actor, seconds):
    c.create(actor, "state = 'kept'")
    near = c.node_of(actor)
    far, holder = 3 - near, c.nodes[near - 1]
    series = c.call("PATCH", "/v1/actors/" + actor, {"labels": {"reboot": "soon"}}, Torpor_Series="0").headers.get("Torpor-Series", "0")
    beside(c.ask, actor, "time.sleep(0.9)", node=near)  # The reboot waits for this request.
    time.sleep(0.2)
    reboot = beside(
        lambda: (
            None if CONTROL else c.call("POST", f"/v1/actors/{actor}/reboot", node=far, Torpor_Wait="1s", Torpor_Series=series, timeout=3)
        )
    )
    time.sleep(0.3)
    holder.send(signal.SIGSTOP)
    frozen = time.time()
    say("the reboot:", reboot())
    ended = c.call(
        "PATCH", "/v1/actors/" + actor, {"labels": {"reboot": "given-up"}}, node=far, Torpor_Series=series, Torpor_End_Series="true"
    )
    need(ended.headers.get("Torpor-Series", series) != series, "the series did not end")
    if "--taken-over" in sys.argv and seconds > 5:
        say("a request meanwhile:", c.ask(actor, "out = globals().get('state')", node=far, Torpor_Wait="20s"))
    time.sleep(max(0, frozen + seconds - time.time()))
    holder.send(signal.SIGCONT)
    time.sleep(3)
    return c.run(actor, "out = globals().get('state')", node=far)


def test():
    c = Cluster()
    c.deploy(nodes=2)
    c.template()
    memory = {seconds: play(c, f"a{seconds}", seconds) for seconds in ((8,) if "--taken-over" in sys.argv else (4, 8))}
    return set(memory.values()) == {"kept"}, f"after a freeze of so many seconds, the memory has {memory}"


main(test)
