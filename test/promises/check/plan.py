"""Deals the rounds out to the parts of a run. Each part has a cluster of its own, and the whole load."""
import random

import holders  # It adds its rounds to ROUNDS.
import successor
from faults import ROUNDS

PARTS = 4
LONG = ["full-of-replaced-pages", "vacuum-on-full-disks"]  # Only --rounds plays these.

# These rounds are played once the load has ended. Under the load a node takes longer to stop than the timers' jobs last,
# the long stop outlasts a client's patience, and a store that is put back throws away what is saved meanwhile.
BEFORE_THE_AUDIT = ["timer-jobs-beside-a-stop", "long-stop-while-the-store-is-away"]
AFTER_THE_AUDIT = ["store-is-put-back"]

FIRST = ["all-frozen-beside-a-slow-store", "pause-behind-a-cut-link", "snapshot-in-a-slow-save", "crash-between-two-cuts", "pause-after-a-crash"]
REBUILDS = ["lost-registry", "lost-registry-while-the-store-is-away", "old-registry-under-a-frozen-node", "old-registry-and-a-late-store",
            "rebuild-beside-old-stores", "rebuild-without-a-store", "lost-registry-beside-two-dead-stores", "registry-loses-its-last-moment"]

# Most rounds take about USUAL seconds, and the others are listed. These figures only even out the parts, and count any wait for repair.
USUAL = 20
SECONDS = {"long-stop-while-the-store-is-away": 190, "full-disk": 60, "stop-in-a-long-call": 45, "holds-on-the-move": 40, "slow-readers": 40,
           "crash-in-a-drain": 35, "long-timer-jobs": 30, "timer-jobs-beside-a-stop": 30, "timers-withdrawn-in-a-slow-save": 35,
           "snapshot-in-a-slow-save": 30, "old-stores-in-turn": 100, "late-pause-from-a-thawed-router": 35, "mayhem": 35,
           "old-registry-and-a-late-store": 40, "rebuild-beside-old-stores": 80, "registry-loses-its-last-moment": 30,
           "lost-registry-while-the-store-is-away": 45, "store-is-put-back": 40, "cut-off-node-keeper-and-anchor": 35,
           "freeze-node-keeper-and-anchor": 30, "freeze-node-of-sleepers": 30, "empty-member-and-old-store": 50, "rebuild-without-a-store": 60,
           "empty-node-and-store-and-kill-leader": 50, successor.NAME: 45}


def in_order(names: list[str], dice: random.Random) -> list[str]:
    """The harmful rounds come last, so that until then any rollback needs another cause. Two of them follow the first rebuild."""
    def among(chosen: list[str]) -> list[str]:
        return [name for name in chosen if name in names]

    last = among(BEFORE_THE_AUDIT + AFTER_THE_AUDIT + [successor.NAME])

    def shuffled(level: str) -> list[str]:
        rounds = [name for name in names if name not in FIRST + REBUILDS + last and ROUNDS[name][0] == level]
        return [name for name in among(FIRST) if ROUNDS[name][0] == level] + dice.sample(rounds, len(rounds))

    harmful, rebuilds = shuffled("harmful"), among(REBUILDS)
    return shuffled("gentle") + shuffled("harmless") + harmful[:-2] + rebuilds[:1] + harmful[-2:] + rebuilds[1:] + last


def deal(seed: int) -> list[list[str]]:
    """Returns the rounds of each part. The seed decides which rounds meet in one cluster."""
    dice = random.Random(seed)
    names = [name for name in [*ROUNDS, successor.NAME] if name not in LONG]
    parts: list[list[str]] = [[] for _ in range(PARTS)]
    for name in sorted(names, key=lambda name: -SECONDS.get(name, USUAL) * dice.uniform(0.7, 1.3)):
        min(parts, key=lambda part: sum(SECONDS.get(other, USUAL) for other in part)).append(name)
    return [in_order(part, dice) for part in parts]
