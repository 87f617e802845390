"""What `run.py --wide` adds: lone routers, forks that share memory, guests that are swept, rebases, sandboxes in a lull, and their faults.

As those of load.py, these clients only act and record. The ordinary rules judge them.
"""
import os
import random
import signal
import time
from collections.abc import Callable
from contextlib import AbstractContextManager

from cluster import Process, birth, wait_until
from faults import Faults, fault
from load import Load, answered, names
from sandboxes import Sandbox

GUEST = os.path.join(os.path.dirname(os.path.abspath(__file__)), "guest.py")
PAGES = "16384"  # Less memory than 32 MiB is not shared.
TEMPLATES = {name: ["--copy", f"{GUEST}:/guest.py", "--", "python3", "/guest.py", PAGES, name] for name in ("wide-a", "wide-b")}
ROUNDS = ["replace-routers", "lose-routers", "kill-nodes-that-share", "kill-nodes-in-rebases"]
METERS = ("torpor_sweeps_total", "torpor_shared_memory_bytes", "torpor_stops_total")
Noted = Callable[[], AbstractContextManager]


def rebase(load: Load, subject: str, template: str, dice: random.Random) -> None:
    """Moves an actor to a template while requests come, and sometimes repeats that."""
    key, body = load.new_id(), {"template": template, "keep": ["/data"]}
    beside = load.recorder.spawn(load.together, [lambda: load.request(subject, wait=30)] * 3, 0.4)
    done = load.insist(lambda: load.act("reboot", subject, body=body, key=key, wait=30))[-1]
    if dice.random() < 0.5:
        load.act("reboot", subject, body=body, key=key)
    beside.join()
    load.audit(subject)
    if answered(done) and "snapshot" in done["json"]:
        load.call("forget", None, "DELETE", "/v1/templates/" + done["json"]["snapshot"])


def rebaser(dice: random.Random, load: Load, subject: str) -> None:
    for template in reversed(TEMPLATES):
        load.request(subject, {"pages": 256})
        rebase(load, subject, template, dice)
        if load.stopping.wait(dice.uniform(5, 12)):
            return


def family(dice: random.Random, load: Load, source: str) -> None:
    """Brings three forks to one node, where each reads all its memory, writes some, sleeps, and reads it all again."""
    made, node = names("kin-" + load.new_id(), 3), dice.choice(load.cluster.nodes)
    load.request(source, {"pages": 256})
    if not answered(load.insist(lambda: load.act("fork", source, body={"ids": made}, made=made, key=made[0]))[-1]):
        return
    load.live.update(made)

    def live(subject: str) -> None:
        load.act("resume", subject, "?node=" + node.name)
        for _ in range(3):
            load.audit(subject)
            load.request(subject, {"pages": 256})
            time.sleep(random.uniform(0, 2))
            random.choice((load.paused, load.paused, load.moved, load.streamed, load.crashed))(subject, random.Random())
        load.audit(subject)

    load.each(live, made)
    load.each(load.delete, made[dice.random() < 0.3:])  # One that is left is read again at the end.


def scatterer(dice: random.Random, load: Load, subject: str) -> None:
    """Uses memory and files all over at each wake, and has some wakes cut short by a pause or a move."""
    load.act("pause", subject, "?drop=true")
    writing = load.recorder.spawn(lambda: load.request(subject, {"pages": 2048}))
    time.sleep(dice.uniform(0, 0.5))
    dice.choice((load.paused, load.moved, load.get_of))(subject, dice)
    writing.join()
    load.act("pause", subject, "?drop=true")
    load.audit(subject)
    load.stopping.wait(dice.uniform(3, 8))


def idler(dice: random.Random, load: Load, sandbox: Sandbox) -> None:
    """Leaves a sandbox that only polls alone between two commands. The second shows whether the first has lasted."""
    sandbox.run("poll", [])
    load.get(sandbox.id)
    load.stopping.wait(dice.choice((10, 25, 75)))
    load.get(sandbox.id)


def read_meters(load: Load, node: Process) -> dict[str, float]:
    """No rule reads these. They tell a reader whether anything was swept or shared."""
    lines = [line.rsplit(" ", 1) for line in (load.cluster.ask(node, "/metrics") or "").splitlines() if line.startswith(METERS)]
    values = {name: float(value) for name, value in lines}
    load.recorder.write("meter", at=time.time(), node=node.name, pid=node.pid, values=values)
    return values


def meter(_: random.Random, load: Load) -> None:
    for node in load.cluster.nodes:
        read_meters(load, node)
    load.stopping.wait(2)


def start(load: Load) -> None:
    clients = {"rebased": rebaser, "parent": family, "scattered": scatterer}
    load.each(lambda subject: (load.create(subject, "wide-a"), load.request(subject, seconds=60, durable=True)), clients)
    for subject, function in clients.items():
        load.client(function, load, subject)
    for _ in range(3):
        load.client(idler, load, Sandbox(load))
    load.client(meter, load)


def replace(f: Faults, router: Process) -> None:
    def successor() -> list[int]:
        members = f.cluster.states(f.cluster.nodes[0])["members"]
        return [pid for m in members if m["name"].startswith(router.name + "/") and (pid := int(m["name"].split("/")[1])) not in earlier]

    earlier: list[int] = []
    earlier += [*successor(), router.pid]
    router.may_end = True
    router.signal(signal.SIGHUP)
    found = wait_until(successor, 60, 0.3)
    f.recorder.write("check", name="service-returns", at=time.time(), problem="" if found else f"{router.name} was not replaced in 60 s")
    router.adopt(found[0] if found else router.pid)


@fault("gentle")
def replace_routers(f: Faults, noted: Noted) -> None:
    """Each lone router gets SIGHUP. It is not noted as down, so it owes every answer.

    The old processes must then end. If one did so while its successor was frozen, the kernel would send that SIGHUP and SIGCONT.
    """
    f.aim(10)
    old = [(router.pid, router.born) for router in f.cluster.lone_routers]
    with noted():
        for router in f.cluster.lone_routers:
            replace(f, router)
            f.last(3)
        ended = wait_until(lambda: all(birth(pid) != born for pid, born in old), 160)  # A command of the load may last for 150 s.
        f.recorder.write("check", name="stops-cleanly", at=time.time(), problem="" if ended else "a router outlived its replacement by 160 s")


@fault("harmless")
def lose_routers(f: Faults, noted: Noted) -> None:
    """One lone router is frozen and then cut off, each for longer than a lease. The other is killed meanwhile."""
    f.aim(14)
    first, second = f.dice.sample(f.cluster.lone_routers, 2)
    with noted():
        with f.frozen(first), f.killed(second):
            f.last(6)
        with f.cut(first, ["in", "out"]):
            f.last(6)


@fault("harmful")
def kill_nodes_that_share(f: Faults, noted: Noted) -> None:
    """A node is killed while its guests borrow memory. This is done twice."""
    def lending() -> list[Process]:
        return [node for node in f.cluster.nodes if read_meters(f.load, node).get("torpor_shared_memory_bytes")]

    with noted():
        for _ in range(2):
            nodes = wait_until(lending, 20, 0.3) or f.cluster.nodes
            time.sleep(f.dice.uniform(0, 2))
            with f.killed(f.dice.choice(nodes)):
                f.last(2)


@fault("harmful")
def kill_nodes_in_rebases(f: Faults, noted: Noted) -> None:
    """An actor's node is killed at some moment of its rebase, three times over."""
    load, subject = f.load, "rebased-" + f.load.new_id()
    load.create(subject, "wide-a")
    with noted():
        for template in ("wide-b", "wide-a", "wide-b"):
            node = f.dice.choice(f.cluster.nodes)
            load.insist(lambda: load.act("resume", subject, "?node=" + node.name))
            load.request(subject, {"pages": 256}, durable=True)
            rebasing = f.recorder.spawn(rebase, load, subject, template, random.Random(f.dice.random()))
            time.sleep(f.dice.uniform(0.1, 3))
            with f.killed(node):
                time.sleep(1)
            rebasing.join()
