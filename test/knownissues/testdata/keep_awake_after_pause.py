"""After a pause, the next call of the guest agent must begin the hold of `--keep-awake TIME` again.

A job of 30 s is started with --keep-awake 10m. The actor is paused and called once, and nobody calls it for the next 45 s.
With --control there is no pause.
"""

import time

from rigs.agent import Cluster
from rigs.script import CONTROL, main


def test():
    with Cluster() as c:
        c.create()
        c.sh("work", "for i in $(seq 30); do sleep 1; echo $i >/tmp/step; done", "--detach", "--keep-awake", "10m")
        if not CONTROL:
            c.torpor("actor", "pause", "work")
        c.sh("work", "true")
        time.sleep(45)
        state = c.show("work")["state"]
        step = c.sh("work", "cat /tmp/step")
        return state != "asleep", f"45 s after the last call the actor was {state}, and its job of 30 s was at step {step}"


main(test)
