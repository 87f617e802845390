"""After an upgrade, a cluster of format 5 serves all its actors with at most two store servers down at the first start.

The cluster has five store servers. Every process is stopped, and all but two servers start with the new programs. --control leaves
only one down.
"""

import signal

from rigs.deployed import OLD_RELEASE, Cluster
from rigs.script import CONTROL, TORPOR, main, until


def test():
    c = Cluster(OLD_RELEASE + "/torpor")
    for i in range(1, 6):
        c.add_store(f"s{i}", f"m{i}")
    c.deploy()
    c.template()
    c.create("a", "state = 'kept'")
    everything = c.nodes + list(c.stores.values()) + c.members
    for p in everything:
        p.stop(signal.SIGTERM)
        p.program = c.program = TORPOR
    for p in everything:
        if p.name not in ["s5", "s4"][: 1 if CONTROL else 2]:
            p.start()
    if not until(lambda: c.call("GET", "/readyz", timeout=2).status == 200, 60):
        return False, "after 60 s the node does not serve: " + open(c.nodes[0].folder + ".log").readlines()[-1].strip()[:600]
    answer = c.ask("a", "out = state", Torpor_Wait="30s")
    return answer.json.get("out") == "kept", f"the actor answers {answer}"


main(test)
