"""A GET gives an actor's state and epoch, and epochs only rise.

Its node stands still for one GET while the actor sleeps, and for another just after an answer. --control does not stop it.
"""

import signal
import time

from rigs.deployed import Cluster
from rigs.script import CONTROL, main, need, until


def test():
    c = Cluster()
    c.deploy(nodes=2)
    c.template()
    c.create("a")
    near = c.node_of("a")

    def show():
        return {k: v for k, v in c.call("GET", "/v1/actors/a", node=3 - near).json.items() if k in ("state", "epoch", "checkpoint")}

    need(until(lambda: show().get("state") == "asleep", 30), "the actor did not sleep")
    time.sleep(2)
    asleep = show()

    def while_silent():
        CONTROL or c.nodes[near - 1].send(signal.SIGSTOP)
        shown = show()
        c.nodes[near - 1].send(signal.SIGCONT)
        return shown

    sleeper = while_silent()
    epoch = int(c.must("POST", "a/http/", "").headers["Torpor-Epoch"])
    served = while_silent()
    return sleeper["state"] == "asleep" and served[
        "epoch"
    ] >= epoch, f"a sleeper with {asleep} was shown as {sleeper}, and after an answer of epoch {epoch} as {served}"


main(test)
