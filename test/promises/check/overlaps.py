"""The client of the guest's second port, whose requests are concurrent. As those of load.py, it only acts and records."""
import random
import time
from collections.abc import Callable

from cluster import Process
from load import Load, names

POLL = 20  # A long poll that nobody ends lasts so many seconds. A drain gives it longer.


def across_a_cut(load: Load, dice: random.Random, subject: str, router: Process, strike: Callable[[], object]) -> None:
    """Opens a long poll and a slow request, and has a checkpoint cut. Strikes once the poll has been answered, and then repeats every id."""
    poll, slow, release = (load.new_id() for _ in range(3))
    orders = {poll: {"awaits": poll, "seconds": POLL}, slow: {"seconds": dice.choice((2, 6))}, release: {"releases": poll}}
    durable = poll if dice.random() < 0.25 else None

    def ask(key: str, seconds: float, **options) -> None:
        load.insist(lambda: load.call("overlap", subject, "POST", "/http/step", orders[key], key=key, durable=key == durable, **options), seconds)

    threads = []
    for key, node in [(poll, router), (slow, router)] + [(poll, None)] * (dice.random() < 0.3):
        threads.append(load.recorder.spawn(lambda key=key, node=node: ask(key, 0, node=node)))
        time.sleep(0.13)
    load.request(subject, durable=True, node=router, seconds=0)
    ask(release, POLL)
    threads[0].join()
    strike()
    for thread in threads:
        thread.join()
    load.request(subject)
    load.get(subject)
    load.each(lambda key: ask(key, 10), [release, poll, slow], 1)
    load.request(subject)
    load.get(subject)


def start(load: Load) -> None:
    def overlapper(dice: random.Random, subject: str) -> None:
        strikes = [lambda: load.request(subject, {"do": "crash"})] * 2
        strikes += [lambda: load.act("pause", subject, dice.choice(("", "?drop=true")), wait=1), lambda: load.moved(subject, dice), lambda: None]
        across_a_cut(load, dice, subject, dice.choice(load.cluster.nodes), dice.choice(strikes))
        load.stopping.wait(dice.uniform(2, 6))

    subjects = names("overlapping", 2)
    load.each(lambda subject: (load.create(subject), load.request(subject, seconds=60, durable=True)), subjects)
    for subject in subjects:
        load.client(overlapper, subject)
