"""An actor that is exported from a cluster that has ever been rebuilt gets seqs again that its guest has already had.

With the next rebuild it also loses a timer that the guest remembers. --control leaves the first rebuild out.
"""

import shutil

from rigs.script import CONTROL, main
from rigs.up import Cluster, temp_folder


def rebuild(c):
    c.stop()
    shutil.rmtree(c.dir + "/node-1/registry")  # The node rebuilds it from the store.
    c.start()


def test():
    temp = temp_folder()
    c = Cluster(temp + "/cluster").start()
    c.make_template()
    c.create("alice")
    for i in range(5):
        c.write("alice", f"early-{i}")
    if not CONTROL:
        rebuild(c)
    c.write("alice", "late")
    c.ask("alice", "/arm", "report=2040-01-01T00:00:00Z")
    c.torpor("actor", "export", "alice", temp + "/alice.actor")
    c.torpor("actor", "import", "moved", temp + "/alice.actor")
    c.write("moved", "after-the-move")
    seqs = c.ask("moved", "/ran")[1]["seqs"]
    print("the seqs that the guest has been given:", seqs)

    rebuild(c)
    c.ask("moved", "/arm", "other=2040-01-01T00:00:00Z")
    remembered = sorted(c.ask("moved", "/timers")[1]["remembered"])
    listed = sorted(t["name"] for t in c.ok("GET", "/v1/actors/moved/timers")[1]["timers"])
    print("after another rebuild, the guest remembers the timers", remembered, "and the cluster has", listed)
    return seqs == sorted(set(seqs)) and listed == remembered, f"the guest got the seqs {seqs}, and has the timers {listed} of {remembered}"


main(test)
