"""The rounds that strike what a node holds without the registry: its log, its saved sleepers and its open requests."""
import contextlib
import os
import random
import threading
import time

import overlaps
from cluster import wait_until
from faults import fault, start_holds
from load import answered, names

TAKEOVER = 20  # A stalled node's actors must be served elsewhere within so many seconds.
STEADY = 31  # A node gets its whole lease for six leases after it was last late.
CALMING = 240  # The other parts' load is given so many seconds to end.


def others_than(f, node):
    return [other for other in f.cluster.nodes if other is not node]


@contextlib.contextmanager
def asking(f, subjects, routers, **options):
    """Sends new ids to each actor through each of some routers, one after another. Yields the list of the calls that have ended."""
    calls, over = [], threading.Event()

    def ask(subject, router):
        while not over.is_set():
            calls.append(call := f.load.attempt(subject, {}, f.load.new_id(), node=router, **options))
            over.wait(0.1 if answered(call) else 0.5)

    threads = [f.recorder.spawn(ask, subject, router) for subject in subjects for router in routers]
    yield calls
    over.set()
    for thread in threads:
        thread.join()


def lose_node_with_copies(f, noted, node, strike, prepare=lambda: None):
    """Strikes a node that has just answered, and copies of its log. That lasts until other nodes serve its actors. Its last ids are then repeated."""
    load, subjects = f.load, list(start_holds(f, node, names("a log", 3)).values())

    def served(calls, here):
        return {call["subject"] for call in calls if answered(call) and (call["headers"]["torpor-node"] == node.name) == here} == set(subjects)

    def repeat(subject):
        own = [call for call in calls if call["subject"] == subject]
        last = [call for call in own if answered(call) and call["headers"]["torpor-node"] == node.name and call["sent"] < healed][-8:]
        for call in last + [call for call in own if call.get("status") in (502, 504) or call.get("failure") == "dropped"]:
            load.request(subject, key=call["key"], after_seal=call["n"])
        load.request(subject)
        load.get(subject)
        load.delete(subject)

    with noted(), asking(f, subjects, [node, f.dice.choice(others_than(f, node))], wait=3) as calls:
        wait_until(lambda: served(calls, True), 3)
        prepare()
        before = len(calls)
        wait_until(lambda: len(calls) > before + 6, 3, 0.01)
        with strike():
            before = len(calls)
            taken_over = wait_until(lambda: served(calls[before:], False), TAKEOVER)
            healed = time.time()
            f.recorder.write("check", name="log-is-sealed", at=healed,
                             problem="" if taken_over else f"not all of {subjects} were served {TAKEOVER} s after {node.name} was lost")
    load.each(repeat, subjects)


def lose_machine(f, noted, way):
    f.await_repair()
    node = f.dice.choice(f.cluster.nodes)
    machine = [node, f.cluster.stores[f.cluster.nodes.index(node)], f.dice.choice(f.cluster.members)]
    lose_node_with_copies(f, noted, node, lambda: way(*machine))


@fault("harmful")
def kill_node_keeper_and_anchor(f, noted):
    lose_machine(f, noted, f.killed)


@fault("harmful")
def freeze_node_keeper_and_anchor(f, noted):
    lose_machine(f, noted, f.frozen)


@fault("harmful")
def cut_off_node_keeper_and_anchor(f, noted):
    """The three still reach each other, and clients still reach the node."""
    @contextlib.contextmanager
    def cut_off(*machine):
        with contextlib.ExitStack() as cuts:
            for process in machine:
                cuts.enter_context(f.cut(process, ["in", "out"], [other for other in f.cluster.processes if other not in machine]))
            yield

    lose_machine(f, noted, cut_off)


def kill_node_and_forget(f, noted, old):
    """Two keepers and an anchor die with a node, and come back without the end of its log. Their packs and records are left alone."""
    f.await_repair()
    node, forgetful = f.dice.choice(f.cluster.nodes), [*f.dice.sample(f.cluster.stores, 2), f.dice.choice(f.cluster.members)]

    @contextlib.contextmanager
    def strike():
        with f.down("killed", [node]):
            with f.down("killed", forgetful):
                f.cluster.end([node, *forgetful])
                for process in forgetful:
                    f.cluster.replace_logs(process, old)
            yield

    lose_node_with_copies(f, noted, node, strike, lambda: f.load.each(f.cluster.copy_logs, forgetful if old else []))


@fault("harmful")
def kill_node_beside_old_keepers(f, noted):
    kill_node_and_forget(f, noted, old=True)


@fault("harmful")
def kill_node_beside_empty_keepers(f, noted):
    kill_node_and_forget(f, noted, old=False)


def lose_node_of_sleepers(f, noted, way):
    """Some actors go to sleep by themselves, and their node is then lost. They work elsewhere, and are asked for through it as it returns."""
    load, (node, other), subjects, seen = f.load, f.dice.sample(f.cluster.nodes, 2), names("resting-" + f.load.new_id(), 4), {}

    def one_rests():
        """A node that is short of RAM soon closes a saved sleeper's sandbox, so the round waits for no second one."""
        load.each(lambda subject: seen.update({subject: load.get(subject, node=other)}), subjects)
        states = [call["json"] for call in seen.values() if answered(call)]
        return any(now["state"] == "asleep" and now["checkpoint"] >= now["epoch"] and now.get("node") == node.name for now in states)

    load.each(lambda subject: (load.create(subject), load.request(subject, durable=True)), subjects)
    load.each(lambda subject: (load.act("resume", subject, "?node=" + node.name), load.request(subject, node=node)), subjects)
    wait_until(one_rests, 15, 0.05)
    with noted():
        with way(node):
            load.each(lambda subject: load.request(subject, node=other, seconds=TAKEOVER, wait=3, rested=seen[subject]["n"], without=node.name), subjects)
            stale = f.recorder.spawn(load.each, lambda subject: load.request(subject, node=node), subjects)
            time.sleep(0.2)
        stale.join()
    load.each(lambda subject: (load.request(subject), load.delete(subject)), subjects)


@fault("harmful")
def kill_node_of_sleepers(f, noted):
    lose_node_of_sleepers(f, noted, f.killed)


@fault("harmful")
def freeze_node_of_sleepers(f, noted):
    lose_node_of_sleepers(f, noted, f.frozen)


@fault("harmful")
def kill_node_under_open_requests(f, noted):
    """A node is killed just after it has answered one request that was open across a cut, and while another still is."""
    load, (node, other), subject = f.load, f.dice.sample(f.cluster.nodes, 2), "overlapping-" + f.load.new_id()

    def strike():
        with noted(), f.killed(node):
            load.request(subject, node=other)

    load.create(subject)
    load.insist(lambda: load.act("resume", subject, "?node=" + node.name))
    load.request(subject, load.job(subject, "hold", seconds=10), durable=True)
    overlaps.across_a_cut(load, random.Random(f.dice.random()), subject, other, strike)


@fault("harmless")
def freeze_leader_under_held_actors(f, noted):
    """Each node holds an actor that is asked for all the time, while whichever member leads is frozen for 2 s, three times over."""
    load, subjects, freezes = f.load, [], []
    load.each(lambda node: subjects.extend(start_holds(f, node, ["a frozen leader"]).values()), f.cluster.nodes)
    with noted(), asking(f, subjects, f.dice.sample(f.cluster.nodes, 2), beside_frozen_leader=True):
        for _ in range(3):
            wait_until(f.cluster.ready, 20, 0.3)
            time.sleep(2)  # A node takes a new log when an anchor has returned.
            with f.frozen(f.cluster.leader()):
                freezes.append(time.time())
                time.sleep(2)
    f.recorder.write("frozen-leader", times=freezes)
    load.each(load.delete, subjects)


@fault("harmful")
def silent_nodes_on_a_calm_machine(f, noted):
    """Nodes stall for less than the lease. Then one is cut off, and one is frozen. A swamped machine gives no early verdict."""
    silence_nodes(f, noted, loaded=False)


@fault("harmful")
def silent_nodes_under_load(f, noted):
    """This is silent_nodes_on_a_calm_machine under the load. No early verdict is then owed, but one that comes too early is as wrong."""
    silence_nodes(f, noted, loaded=True)


def silence_nodes(f, noted, loaded):
    """Each node has two actors with unsaved work. One has a checkpoint to wake from, and the other is so new that it must boot again.

    A third has nothing unsaved.
    """
    load, cores, deadline = f.load, len(os.sched_getaffinity(0)), time.time() + (0 if loaded else CALMING)
    for how, seconds in (("stalled", 1.5), ("stalled", 3.5), ("cut off", 7), ("frozen", 7)):
        node, other = f.dice.sample(f.cluster.nodes, 2)
        time.sleep(STEADY)
        wait_until(lambda: os.getloadavg()[0] < 1.75 * cores, deadline - time.time(), 1)
        saved, = start_holds(f, node, [how]).values()
        load.request(saved, durable=True)
        subjects = [saved, *start_holds(f, node, [how]).values()]
        idle = f"idle-{load.new_id()}"
        load.create(idle)
        load.insist(lambda: load.act("resume", idle, "?node=" + node.name))
        subjects.append(idle)
        last_answers = [load.request(subject, node=other, durable=subject == idle) for subject in subjects]
        calls = [lambda: load.each(lambda subject: load.attempt(subject, {}, load.new_id(), node=other, wait=3), subjects)] * int(seconds * 5)
        with noted():
            with f.cut(node, ["in", "out"]) if how == "cut off" else f.frozen(node):
                struck, swamped = time.time(), loaded or os.getloadavg()[0] > 2 * cores
                calling = f.recorder.spawn(load.together, calls, 0.2)
                time.sleep(seconds)
            healed = time.time()
            calling.join()
        for subject, before in zip(subjects, last_answers):
            load.request(subject)
            f.recorder.write("silence", how=how, before=before["n"], began=f.began, struck=struck, ended=healed, swamped=swamped,
                             unsaved=subject != idle)
            load.delete(subject)
