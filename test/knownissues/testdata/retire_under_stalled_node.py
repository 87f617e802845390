"""No node boots guests on a retired build, and no checkpoint is complete before the store has its build.

node1 has been upgraded, and node2 has not. `build retire OLD` comes while node2 is stalled for longer than its lease. node2 then goes
on, and boots a new actor.
It is then upgraded too, as with the package, which leaves no old build in bin/. --control leaves the stall out.
"""

import shutil
import signal
import time

from rigs.deployed import Cluster, two_builds
from rigs.script import CONTROL, TORPOR, main, need, say


def test():
    c = Cluster()
    old, new, use = two_builds(c)
    second, c.program = c.program, TORPOR
    c.deploy()
    node = c.add_node("--machine", "m2", "--host", "127.0.0.2", *c.join)
    node.program = second
    node.start()
    c.await_node(2)
    c.template()
    time.sleep(5)
    if not CONTROL:
        node.send(signal.SIGSTOP)
        time.sleep(8)
    retired = c.torpor("build", "retire", old, check=False)
    say((retired.stdout + retired.stderr).strip())
    time.sleep(12)
    node.send(signal.SIGCONT)
    need(c.ready(), "node2 did not come back")
    c.torpor("node", "drain", "node1")  # This only makes sure that the actor begins on node2.
    c.create("a", "state = 'kept'")
    c.torpor("node", "undrain", "node1")
    c.must("POST", "a/pause")
    say(c.torpor("build", "list").stdout, c.check().stdout.strip())
    node.stop(signal.SIGTERM)
    use(new)
    shutil.rmtree(f"{c.folder}/bin/sandbox/{old}")
    node.start()
    need(c.ready(), "node2 did not start")
    c.torpor("build", "unretire", old)
    answer = c.ask("a", "out = state")
    return (
        answer.json.get("out") == "kept",
        f"the retirement exited with {retired.returncode}, and after `build unretire` the durable state of a later actor gets {answer}",
    )


main(test)
