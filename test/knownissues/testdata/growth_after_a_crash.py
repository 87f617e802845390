"""A saved sleeper counts a rollback at the growth to three nodes, if the single node has ever died while it held that sleeper.

--control asks for the sleeper once between the crash and the growth, which shows that the crash cost it nothing.
"""

import time

from rigs.script import CONTROL, Unable, main, until
from rigs.up import Cluster, temp_folder


def test():
    temp = temp_folder()
    c = Cluster(temp + "/cluster").start("--lease", "5s")
    c.make_template()
    c.create("alice")
    before, _ = c.write("alice", "first", Torpor_Durable="true")
    if not until(lambda: (a := c.show("alice"))["state"] == "asleep" and a["checkpoint"] >= a["epoch"], 60):
        raise Unable("alice did not fall asleep")

    def show():
        return {k: v for k, v in c.show("alice").items() if k in ("state", "node", "epoch", "checkpoint", "rollbacks", "lost")}

    print("on one node:   ", show())
    c.kill(c.processes("node")[0])
    c.end()

    c.start("--lease", "5s")
    time.sleep(20)  # The growth asks for this run, in which the dead node's log is dissolved.
    if CONTROL:
        print("after the crash:", show())
    c.stop()

    c.start("--nodes", "3")
    print("on three nodes:", show())
    status, _, answer = c.call("GET", "/v1/actors/alice/http/ran", Torpor_Wait="1m", Torpor_Expect_Rollbacks=before["Torpor-Rollbacks"])
    return status == 200, f"after the growth alice has {show()['rollbacks']} rollbacks, and a request that expects none gets {status}"


main(test)
