"""Torpor-Checkpoint names the newest complete checkpoint, so no response may name an older one than a fork has just reported.

One client sends a request, forks the actor, and sends another request, all through one router. --control waits a second after each
fork.
"""

import time

from rigs.notes import Cluster
from rigs.script import CONTROL, main, need

ROUNDS = 30


def test():
    with Cluster("--nodes", "3") as cluster:
        cluster.template("app")
        cluster.create("alice", "app")
        holder = cluster.op("alice").head["torpor-node"]
        via = next(node for node in cluster.nodes if node.name != holder)
        fell = []
        for i in range(ROUNDS):
            need(cluster.op("alice", via=via).ok, "a request failed")
            fork = cluster.must("POST", "/v1/actors/alice/fork", {"id": f"copy-{i}"}, via=via)
            time.sleep(1 if CONTROL else 0)
            answer = cluster.op("alice", via=via)
            need(answer.ok, "a request failed")
            if answer.number("checkpoint") < fork.json()["checkpoint"]:
                fell.append(f"fork: {fork}\nnext request: {answer}")
        print(*fell[:1])
        return not fell, f"after {len(fell)} of {ROUNDS} forks, the next response named an older checkpoint than the fork had"


main(test)
