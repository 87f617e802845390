"""Records one part of a run: a cluster of its own under the whole load, some of the rounds, and then the last audit."""
import ctypes
import os
import random
import signal
import time
import traceback

import backups
import faults
import garbage
import overlaps
import plan
import sandboxes
import sleepers
import successor
import wide
from cluster import CHECKPOINT_EVERY, Cluster, run
from load import Load
from recorder import Recorder, Witness
from safeguards import Safeguards

HERE = os.path.dirname(os.path.abspath(__file__))
CLONE_NEWNET, CLONE_NEWNS = 0x40000000, 0x20000
PORT = 21000  # The first router has this port, and the witness has this one plus 99.
TEMPLATES = ["chain", "slow-to-die", "box"]
LAST_ROUND = 22 * 60  # No round that could put off the last audit begins later than this. A round that is left out fails the run.
LIMIT = 35 * 60  # A part that takes so long is ended, and judged as it is.


def make_templates(cluster, load, wanted):
    common = ["--rootfs", "build/rootfs.tar", "--memory", "512MiB", "--disk", "1GiB", "--allow-egress", "%s:%d" % load.witness.server_address]
    templates = {"chain": ["--copy", f"{HERE}/guest.py:/guest.py", "--", "python3", "/guest.py"],
                 "slow-to-die": ["--copy", f"{HERE}/guest.py:/guest.py", "--", "sh", "-c", "python3 /guest.py; sleep 2; exit 1"],
                 "box": ["--copy", f"{HERE}/command.py:/command.py", "--agent", "--warm"], **wide.TEMPLATES}
    problems = []
    load.each(lambda name: problems.append(cluster.command("template", "create", name, *common, *templates[name])), wanted)
    if any(problems):
        raise RuntimeError(f"a template could not be made: {problems}")


def play(recorder, cluster, seed, rounds, calm):
    last_round = time.time() + LAST_ROUND

    def in_time(chosen):
        return (name for name in rounds if name in chosen and time.time() < last_round)

    # Compaction takes away replaced pages, which the store's weighing should bound. So only every other part has it.
    cluster.compacts = int(seed.split("/")[1]) % 2 == 1
    cluster.start()
    load = Load(recorder, cluster, Witness(recorder, (cluster.host, PORT + 99)), seed)
    make_templates(cluster, load, TEMPLATES)
    of_templates = garbage.weigh(cluster, holes=False)
    load.prepare()
    # The actor "beat" is saved every few seconds, and a store's last vacuum waits for deletions to pause.
    lasting, of_actors = sorted(load.live - {"beat"}), garbage.weigh(cluster, holes=False) - of_templates
    load.start()
    sandboxes.start(load)
    Safeguards(load).start()
    overlaps.start(load)
    sleepers.start(load)
    if cluster.wide:
        make_templates(cluster, load, wide.TEMPLATES)
        wide.start(load)
    striker = faults.Faults(recorder, cluster, load, random.Random(seed))
    print("The load has begun.", flush=True)
    time.sleep(calm)
    striker.copy_disks()
    for name in in_time(set(faults.ROUNDS) - {*plan.BEFORE_THE_AUDIT, *plan.AFTER_THE_AUDIT, *plan.AT_REST}):
        striker.play(name)
    striker.count_rungs()
    print("The load ends. Every actor is then saved by a stop of the cluster, and read back from the store.", flush=True)
    load.stop()
    load.await_timers()
    for name in in_time(plan.BEFORE_THE_AUDIT):
        striker.play(name)
    striker.store_is_whole = False
    striker.await_repair()
    load.each(lambda subject: load.request(subject, seconds=0, wait=5), load.busy[:12])
    with recorder.span("fault", name="stop-and-start", level="gentle", taken_over=False):
        recorder.write("check", name="stops-cleanly", at=time.time(), problem=cluster.stop())
        cluster.compacts = False
        cluster.start()
    load.final_audit()
    for name in in_time(plan.AFTER_THE_AUDIT):
        striker.play(name)
    rebuilds = sum(name in plan.REBUILDS for name in rounds)
    garbage.collect(cluster, TEMPLATES, lasting, of_templates + garbage.GROWTH * of_actors, rebuilds)
    garbage.collect(cluster, TEMPLATES, [], of_templates, rebuilds)
    for name in (name for name in rounds if name in plan.AT_REST):
        striker.play(name)
    recorder.write("check", name="stops-cleanly", at=time.time(), problem=cluster.stop())
    if backups.NAME in rounds:
        backups.restore(load, lasting)
    for _ in in_time([successor.NAME]):
        successor.play(recorder, cluster, load.witness, seed, lambda lone: make_templates(lone, load, ["chain"]))


def leave_the_network():
    """Moves this process to an empty network namespace. So nothing that it starts can reach beyond the cluster, even when that is gone.

    Its mounts and its names of namespaces are its own too, so that parts side by side cannot meet.
    """
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET | CLONE_NEWNS) != 0:
        raise OSError(ctypes.get_errno(), "namespaces could not be made")
    run("mount", "--make-rslave", "/")
    os.makedirs("/run/netns", exist_ok=True)
    run("mount", "-t", "tmpfs", "promises-netns", "/run/netns")
    run("ip", "link", "set", "lo", "up")


def record(out: str, seed: str, rounds: list[str], calm: float, parts: list[int], is_wide: bool) -> None:
    """It needs a process of its own, which it ends, since clients may still be waiting."""
    endings = (signal.SIGINT, signal.SIGTERM, signal.SIGALRM)

    def ignore_endings():
        for number in endings:
            signal.signal(number, lambda *_: None)

    def interrupt(number, _):
        ignore_endings()
        raise RuntimeError(f"the run was ended by {signal.Signals(number).name}")

    leave_the_network()
    recorder = Recorder(os.path.join(out, "record.jsonl"))
    recorder.write("run", at=time.time(), seed=seed, rounds=rounds, parts=parts, every=CHECKPOINT_EVERY, load_average=os.getloadavg()[0])
    cluster = Cluster(recorder, out, PORT)
    cluster.wide = is_wide
    try:
        for number in endings:
            signal.signal(number, interrupt)
        signal.alarm(LIMIT)
        play(recorder, cluster, seed, rounds, calm)
    except Exception:
        recorder.write("mistake", at=time.time(), text=traceback.format_exc())
    ignore_endings()
    recorder.close()
    cluster.remove()
    os._exit(0)
