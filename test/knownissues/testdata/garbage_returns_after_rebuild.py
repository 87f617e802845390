"""An old disk brings nothing back for long, and a DELETE frees the actor's storage.

One store server's disk is copied. Some actors are deleted, and their packs are collected. The registry is rebuilt. That server then
comes back with the copy.
With --control the nodes are only restarted, and the registry is not rebuilt.
"""

import glob
import os
import struct
import time

from rigs.faults import Cluster, rebuild_argv, run, wipe
from rigs.script import CONTROL, Unable, main, until


def packs(store, uids):
    """Counts a server's live packs of some owners."""
    count = 0
    for index in glob.glob(store.dir + "/volumes/*.idx"):
        data = open(index, "rb").read()
        rows = {key: (offset * 8, size) for key, offset, size in struct.iter_unpack(">QIi", data[: len(data) // 16 * 16])}
        with open(index[:-3] + "dat", "rb") as dat:
            count += sum(
                any(uid in os.pread(dat.fileno(), 128, offset) for uid in uids) for offset, size in rows.values() if size > 0 and offset
            )
    return count


def test():
    c = Cluster()
    c.start("--nodes", "2", "--workers", "2", "--node-memory", "1GiB")
    c.template("app")
    uids, old, copy = [], c.stores[0], os.path.join(c.disk, "copy")

    def census():
        return [packs(store, uids) for store in c.stores]

    for name in "abcd":
        c.must("PUT", f"/v1/actors/{name}", {"template": "app"})
        c.must("POST", f"/v1/actors/{name}/http/do?grow=12", Torpor_Wait="60s")
        c.must("POST", f"/v1/actors/{name}/pause", Torpor_Wait="60s")
        uids.append(bytes.fromhex(c.must("GET", f"/v1/actors/{name}").headers["torpor-uid"]))
    print("their packs on each server:", census())
    old.signal(19)
    run("cp", "-a", "--sparse=always", old.dir, copy)
    old.signal(18)
    for name in "abcd":
        c.must("DELETE", f"/v1/actors/{name}")
    if not until(lambda: not any(census()), 60, 1):
        raise Unable("the packs were not collected")
    time.sleep(3)
    for node in c.nodes:
        node.end(15)
    if not CONTROL:
        for member in c.members:
            member.end()
            wipe(member)
        for member in c.members:
            member.revive()
        print(c.command(*rebuild_argv(c)))
    for node in c.nodes:
        node.revive()
    until(lambda: c.states(c.nodes[0])["ready"], 60)
    time.sleep(35)  # A deleted actor's packs are swept once more after 30 s.
    old.end()
    wipe(old)
    run("cp", "-a", "--sparse=always", copy + "/.", old.dir)
    old.revive()
    began = time.time()
    print("with the old disk:", census())
    until(lambda: not any(census()), 100, 2)
    return not any(
        census()
    ), f"{time.time() - began:.0f} s after the old disk came back, the servers had {census()} packs of the deleted actors"


main(test)
