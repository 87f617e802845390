"""The clients of actors whose checkpoints change while they sleep: by a rewind, or by compaction. As those of load.py, they only act and record."""
import random
import time

from cluster import COLD_AFTER
from load import Load, answered, names


def rewinder(load: Load, dice: random.Random) -> None:
    """Works after a snapshot, rewinds to it under a stream, repeats every id, and reads the actor back without the snapshot."""
    subject, snapshot, keys = "rewound-" + load.new_id(), "mark-" + load.new_id(), names("since", 3)
    load.create(subject)
    load.request(subject, key="before")
    made = load.insist(lambda: load.act("snapshot", subject, body={"name": snapshot}, made=[snapshot], key=snapshot))[-1]
    if answered(made):
        for key in keys:
            load.request(subject, {"pages": 256}, key, durable=dice.random() < 0.6)
        dice.choice((load.paused, load.moved, load.get_of))(subject, dice)
        streaming = load.recorder.spawn(lambda: load.request(subject, load.job(subject, "stream", lines=8), seconds=0))
        time.sleep(dice.uniform(0, 2))
        for _ in range(2):  # The second must do nothing.
            load.insist(lambda: load.act("rewind", subject, body={"snapshot": snapshot}, key="rewind", since=made["ended"]))
            load.request(subject, durable=True)
        streaming.join()
        load.request(subject, key="before")
        load.each(lambda key: load.request(subject, {"pages": 256}, key), keys, 1)
        load.call("forget", None, "DELETE", "/v1/templates/" + snapshot)
    load.stopping.wait(dice.uniform(4, 8))
    load.act("pause", subject, "?drop=true")
    load.audit(subject)
    load.get(subject)
    if dice.random() < 0.7:  # The others are read again at the end, long after the collector has passed.
        load.delete(subject)


def cooler(load: Load, dice: random.Random, subject: str) -> None:
    """Leaves dead pages in an actor's packs. Reads it back once it has been compacted, or at about the time when it would be."""
    def stored(call: dict) -> int | None:
        return call["json"]["usage"]["stored_bytes"] if answered(call) else None

    load.request(subject, {"do": "churn"})
    load.insist(lambda: load.act("pause", subject))
    before = after = load.get(subject)
    deadline = time.time() + COLD_AFTER + dice.choice((dice.uniform(0, 6), 45, 45))
    while time.time() < deadline and stored(after) in (None, stored(before)) and not load.stopping.wait(1):
        after = load.get(subject)
    load.act("pause", subject, "?drop=true")
    load.audit(subject, cooled=[before["n"], after["n"]])


def start(load: Load) -> None:
    def rewinding(dice: random.Random) -> None:
        rewinder(load, dice)

    def cooling(dice: random.Random, subject: str) -> None:
        cooler(load, dice, subject)

    load.client(rewinding)
    subjects = names("chilly", 3 if load.cluster.compacts else 0)
    load.each(lambda subject: (load.create(subject), load.request(subject, {"do": "fill", "mib": 2}, seconds=60, durable=True)), subjects)
    for subject in subjects:
        load.client(cooling, subject)
