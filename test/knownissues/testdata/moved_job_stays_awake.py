"""A detached command keeps its actor awake until it ends, and the actor then sleeps within about ten seconds.

The actor is moved while a command of 6 s runs. --control leaves the move out.
"""

import time

from rigs.deployed import Cluster
from rigs.script import CONTROL, main, until


def test():
    c = Cluster()
    c.deploy(nodes=2)
    c.agent_template()
    c.must("PUT", "a", {"template": "box"})
    c.torpor("actor", "exec", "a", "--detach", "--", "sh", "-c", "sleep 6; date +%s > /tmp/ended")
    if not CONTROL:
        c.must("POST", f"a/resume?node=node{3 - c.node_of('a')}")
    until(lambda: c.show("a")["state"] == "asleep", 42)
    state, now = c.show("a")["state"], time.time()
    ended = int(c.torpor("actor", "exec", "a", "--", "cat", "/tmp/ended").stdout)
    return state == "asleep", f"{now - ended:.0f} s after its command had ended, the actor was {state}"


main(test)
