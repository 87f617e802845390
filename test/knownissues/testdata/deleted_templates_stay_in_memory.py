"""A node's heap grows while a tenant makes, uses and deletes snapshots with a long command. With --control the command is short."""

import re
import time

from rigs.script import CONTROL, main
from rigs.tenants import COMMAND, Cluster

MiB, GiB = 1 << 20, 1 << 30
ROUNDS = 200


def test():
    with Cluster() as cluster:
        admin = cluster.admin
        acme = admin.tenant("acme", quotas={"actors": 2, "stored_bytes": 1 * GiB, "workers": 1})
        acme.template("acme-os")
        made = acme.derive("acme-app", "acme-os", command=COMMAND + ["x"] * (1 if CONTROL else 190000))
        if not made.ok:
            return True, f"the template was refused: {made}"
        acme.create("acme-source", "acme-app")

        def heap():
            admin.must("GET", "/debug/pprof/heap?gc=1&debug=1")
            return int(re.search(r"# HeapAlloc = (\d+)", admin.must("GET", "/debug/pprof/heap?gc=1&debug=1").text)[1])

        before, began = heap(), time.time()
        for _ in range(ROUNDS):
            acme.must("POST", "/v1/actors/acme-source/snapshot", {"name": "acme-snapshot"})
            acme.create("acme-clone", "acme-snapshot")
            acme.must("DELETE", "/v1/actors/acme-clone")
            acme.must("DELETE", "/v1/templates/acme-snapshot")
        took = time.time() - began
        time.sleep(20)
        grew = heap() - before
        return grew < 200 * MiB, (f"{ROUNDS} snapshots were made, used once and deleted in {took:.0f} s; "
                                  f"20 s later the node's live heap is {grew // MiB} MiB larger, with --node-memory 2GiB")


main(test)
