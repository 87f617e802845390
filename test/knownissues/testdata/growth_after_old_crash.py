"""A request id runs at most once, also through an upgrade and a growth.

A lone node of format 3 is killed just after an answer. Today's release starts its folder with --nodes 2. --control first runs it with
one node.
"""

import shutil
import time

from rigs.script import CONTROL, RELEASES, Unable, main
from rigs.up import FLAGS, Cluster, attempt, temp_folder

OLD = RELEASES + "/ecc179688d9680ed1f71df3a922957b9733eb5a6"


def test():
    temp = temp_folder()
    shutil.copytree(OLD + "/sandbox", temp + "/bin/sandbox")
    shutil.copytree("bin", temp + "/bin", dirs_exist_ok=True)
    if "deny-egress" not in attempt("up", "--help", program=OLD + "/torpor")[1]:
        del FLAGS[-2:]  # The template allows no egress, and the namespace has no route out.
    c = Cluster(temp + "/c", OLD + "/torpor").start()
    c.make_template()
    c.create("a")
    c.write("a", "k1", Torpor_Durable="true")
    c.ok("POST", "/v1/actors/a/pause")
    time.sleep(2)
    node = c.processes("node")[0]
    c.write("a", "k2")
    c.kill(node)
    c.end()
    c.program = temp + "/bin/torpor"
    if CONTROL or not c.try_start("--nodes", "2"):
        c.start("--nodes", "1").stop()
        c.start("--nodes", "2")
    status, head, answer = c.call("POST", "/v1/actors/a/http/write", "100", Idempotency_Key="k2", Torpor_Wait="1m")
    if status not in (200, 410):
        raise Unable(f"the repeat got {status} {answer}")
    return status == 410 or bool(
        head["Torpor-Replayed"]
    ), f"the repeat of an answered id gets {status} {answer}, with {head['Torpor-Rollbacks']} rollbacks"


main(test)
