"""The cluster has two nodes. One is frozen, and the other starts with the new program. --control kills the frozen one."""

import signal

from rigs.deployed import Cluster
from rigs.script import CONTROL, TORPOR, need, until


def frozen_node_stays_out(release, **deployment):
    c = Cluster(release + "/torpor")
    c.deploy(nodes=2, **deployment)
    upgraded, missed = c.nodes
    missed.send(signal.SIGKILL if CONTROL else signal.SIGSTOP)
    upgraded.stop(signal.SIGTERM)
    upgraded.program = c.program = TORPOR
    upgraded.start()
    need(until(lambda: c.call("GET", "/readyz", timeout=2).status == 200, 60), "the upgraded node does not serve")
    missed.send(signal.SIGCONT)

    def has_joined():
        nodes = c.call("GET", "/v1/nodes", timeout=5).json.get("nodes", [])
        return any(n["name"] == missed.name for n in nodes) and c.call("GET", "/readyz", node=2, timeout=2).status == 200

    joined = until(has_joined, 20)
    return not joined, "the old node has a lease again, and is ready" if joined else "the old node does not serve"
