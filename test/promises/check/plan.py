"""Deals the rounds out to the parts of a run. Each part has a cluster of its own, and the whole load."""
import random

import backups
import holders  # It adds its rounds to ROUNDS.
import successor
import wide
from faults import ROUNDS

PARTS = 4
LONG = ["full-of-replaced-pages", "vacuum-on-full-disks"]  # Only --rounds plays these.

# These rounds are played once the load has ended. Under the load a node takes longer to stop than the timers' jobs last,
# the long stop outlasts a client's patience, and a store that is put back throws away what is saved meanwhile.
BEFORE_THE_AUDIT = ["timer-jobs-beside-a-stop", "long-stop-while-the-store-is-away"]
AFTER_THE_AUDIT = ["store-is-put-back"]
# These are played last, on the emptied cluster. One needs a node with room for wakes, and the other a calm machine.
AT_REST = ["kill-node-under-idle-work", "silent-nodes-on-a-calm-machine"]

FIRST = ["all-frozen-beside-a-slow-store", "pause-behind-a-cut-link", "snapshot-in-a-slow-save", "crash-between-two-cuts", "pause-after-a-crash"]
REBUILDS = ["lost-registry", "lost-registry-while-the-store-is-away", "old-registry-under-a-frozen-node", "old-registry-and-a-late-store",
            "rebuild-beside-old-stores", "rebuild-without-a-store", "lost-registry-beside-two-dead-stores", "registry-loses-its-last-moment"]

# Most rounds take about USUAL seconds, and the others are listed. These figures only even out the parts, and count any wait for repair.
USUAL = 30
SECONDS = {"long-stop-while-the-store-is-away": 200, "full-disk": 75, "stop-in-a-long-call": 55, "holds-on-the-move": 80, "slow-readers": 80,
           "crash-in-a-drain": 55, "long-timer-jobs": 45, "timers-withdrawn-in-a-slow-save": 40, "old-stores-in-turn": 120, "mayhem": 40,
           "rebuild-beside-old-stores": 80, "registry-loses-its-last-moment": 40, "lost-registry-while-the-store-is-away": 60,
           "store-is-put-back": 40, "cut-off-node-keeper-and-anchor": 55, "empty-member-and-old-store": 80, "rebuild-without-a-store": 65,
           "empty-node-and-store-and-kill-leader": 60, "registry-hiccups": 55, "heartbeats": 70, "orderly-restart": 45,
           "repeats-after-failed-saves": 60, "kill-node-beside-empty-keepers": 55, "kill-node-beside-old-keepers": 45, "kill-node": 60,
           "all-frozen-beside-a-slow-store": 45, "stop-while-the-store-is-away": 45, "all-drained-at-once": 10, "pause-after-a-crash": 10,
           "silent-nodes-on-a-calm-machine": 110, "silent-nodes-under-load": 120, backups.NAME: 90, successor.NAME: 35}


def in_order(names: list[str], dice: random.Random) -> list[str]:
    """The harmful rounds come last, so that until then any rollback needs another cause. Two of them follow the first rebuild."""
    def among(chosen: list[str]) -> list[str]:
        return [name for name in chosen if name in names]

    last = among(BEFORE_THE_AUDIT + AFTER_THE_AUDIT + AT_REST + [successor.NAME])

    def shuffled(level: str) -> list[str]:
        rounds = [name for name in names if name not in FIRST + REBUILDS + last and ROUNDS[name][0] == level]
        return [name for name in among(FIRST) if ROUNDS[name][0] == level] + dice.sample(rounds, len(rounds))

    harmful, rebuilds = shuffled("harmful"), among(REBUILDS)
    return shuffled("gentle") + shuffled("harmless") + harmful[:-2] + rebuilds[:1] + harmful[-2:] + rebuilds[1:] + last


def deal(seed: int) -> list[list[str]]:
    """Returns the rounds of each part. The seed decides which rounds meet in one cluster."""
    dice = random.Random(seed)
    names = [name for name in [*ROUNDS, successor.NAME] if name not in LONG + wide.ROUNDS]
    parts: list[list[str]] = [[] for _ in range(PARTS)]
    for name in sorted(names, key=lambda name: -SECONDS.get(name, USUAL) * dice.uniform(0.7, 1.3)):
        min(parts, key=lambda part: sum(SECONDS.get(other, USUAL) for other in part)).append(name)
    return [in_order(part, dice) for part in parts]
