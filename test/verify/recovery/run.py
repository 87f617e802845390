#!/usr/bin/env python3
"""Records one run in FOLDER/record.jsonl, for judge.py. Run as root, after `make build rootfs`.

    run.py FOLDER lone                   one node with --store, whose folder is put back, emptied and damaged
    run.py FOLDER cluster                kills, stalls, cuts, damage, an old member, and the loss of every member
    run.py FOLDER full                   two of four store servers down, and then a store that actors fill
    run.py FOLDER tight                  the same with half the room, and with actors that grow until they are refused
    run.py FOLDER outside STOP URL...    a running cluster, with TORPOR_TOKEN set, until the file STOP exists. See judge.py for its faults
"""
import contextlib
import glob
import os
import random
import re
import select
import shutil
import signal
import struct
import sys
import tarfile
import threading
import time

HERE = os.path.dirname(os.path.abspath(__file__))
sys.path.append(HERE + "/../features")
from load import MIB, Load
from rig import Client, Cluster, fresh, leave_the_network, sh, until

REPO = os.path.abspath(HERE + "/../../..")
CHECKPOINT_EVERY = 2
folder = os.path.abspath(sys.argv[1])
mode = sys.argv[2]
if mode != "outside":
    leave_the_network()
os.makedirs(folder, 0o700)
c = Client(folder, os.environ.get("TORPOR", REPO + "/bin/torpor"))


def named(role):
    return [name for name in cluster.names if name.startswith(role)]


def has_ended(name, seconds=0):
    return bool(select.select([cluster.pidfds[name]], [], [], seconds)[0])


def end(names, how=signal.SIGKILL):
    for name in names:
        with contextlib.suppress(ProcessLookupError):
            cluster.signal(name, how)
    for name in names:
        assert has_ended(name, 120), name + " did not end"


def start(names):
    for name in names:
        os.makedirs(cluster.process(name)["dir"], 0o700, exist_ok=True)
        cluster.start(name)


def is_ready():
    result = c.cli("ready", "--nodes", str(len(c.nodes)))
    return c.log("ready", at=time.time(), ok=result.returncode == 0, said=result.stdout + result.stderr)["ok"]


def await_service():
    def serves():
        ended = [name for name in cluster.names if has_ended(name)]
        assert not ended, f"{ended} ended unasked"
        return is_ready() and all(c.once("nodes", "GET", "/v1/nodes", via=router)["status"] == 200 for router in c.routers)

    assert until(serves, 150), "the cluster did not come back"


@contextlib.contextmanager
def fault(what, names, crashes=True):
    """Notes a fault. `crashes` says that it may roll actors back. One that loses the registry sets `registry_lost` to when all was dead."""
    print(time.strftime("%T"), what, *names, flush=True)
    routers = [c.nodes[name] for name in names if name in c.nodes]
    event = dict(what=what, names=names, routers=routers, crashes=crashes, start=time.time())
    c.avoid = set(routers)
    try:
        yield event
        await_service()
    finally:
        c.avoid = set()
        c.log("fault", end=time.time(), **event)
    time.sleep(4)


def copy_folders(names):
    """Copies folders as a snapshot of the disk would, with their processes stopped for that moment."""
    with fault("copy", names):
        for name in names:
            cluster.signal(name, signal.SIGSTOP)
        for name in names:
            sh("cp", "-ax", cluster.process(name)["dir"], f"{folder}/{name}.copy").check_returncode()
        for name in names:
            cluster.signal(name, signal.SIGCONT)


def empty(name):
    path = cluster.process(name)["dir"]
    with open(f"{folder}/{name}.log", "a") as kept:
        kept.write(sh("cat", f"{cluster.dir}/{name}/log").stdout)
    sh("rm", "-rf", "--one-file-system", path).check_returncode()
    return path


def put_back(name):
    path = empty(name)
    os.rename(f"{folder}/{name}.copy", path)
    sh("rm", "-f", path + "/log")


def kill(names, seconds):
    with fault("kill", names):
        end(names)
        time.sleep(seconds)
        start(names)


def restart_in_order(load):
    """Stops every node while a timer's call is too slow to end in time."""
    load.start_timer("/start-slow-timer")
    time.sleep(2)
    with fault("orderly restart", named("node"), crashes=False):
        end(named("node"), signal.SIGTERM)
        start(named("node"))


def files_of(name):
    """Returns a node's files, with those that it holds open and has deleted. It leaves out its registry, its log and other mounts."""
    process = cluster.process(name)
    root = process["dir"]
    paths = {path: path for path in glob.glob(root + "/**", recursive=True)}
    for link in glob.glob(f"/proc/{process['pid']}/fd/*"):
        with contextlib.suppress(OSError):
            target = os.readlink(link)
            if target.startswith(root + "/") and target.endswith("(deleted)"):
                paths[link] = target
    return [path for path, target in paths.items() if not target.startswith((root + "/registry", root + "/log"))]


def damage(load, names):
    """Spoils nodes' files. That may roll an actor back only if it hits spilled pages, which have no other copy."""
    actors = start_actors(load, 4)
    with fault("damage", [], crashes=False) as event:
        for _ in range(4):
            for actor in actors:
                c.do("pause", actor, suffix="/pause?drop=memory")
            for name in names:
                for path in files_of(name):
                    with contextlib.suppress(OSError):
                        event["crashes"] |= "spill" in damage_file(path)
            for actor in actors:
                c.call(actor, "/audit")
            time.sleep(1)


def damage_file(path):
    """Perhaps spoils a file, and returns its name if so. It opens the file once, since a path in /proc may soon name another."""
    if not os.path.isfile(path) or random.random() < 0.5:
        return ""
    with open(path, "r+b") as file:
        status = os.fstat(file.fileno())
        target = os.readlink(f"/proc/self/fd/{file.fileno()}")
        is_ours = target.startswith(cluster.dir + "/node") and "/registry" not in target and not target.endswith("/log")
        if not is_ours or status.st_dev != os.stat(cluster.dir).st_dev or not status.st_size:
            return ""
        how = random.choice(["overwrite", "overwrite", "truncate", "delete"])
        if how == "overwrite":
            for _ in range(20):
                os.pwrite(file.fileno(), os.urandom(1), random.randrange(status.st_size))
        if how == "truncate":
            file.truncate(status.st_size // 2)
        if how == "delete":
            os.remove(path)
    c.log("damaged", at=time.time(), path=target, how=how)
    return target


def lone(load):
    node = named("node")
    kill(node, 1)
    restart_in_order(load)
    copy_folders(node)
    for lose in put_back, empty:
        load.last_words()
        with fault(lose.__name__, node) as event:
            end(node)
            event["registry_lost"] = time.time()
            lose(node[0])
            start(node)
    damage(load, node)
    kill(node, 0)


def old_member(load):
    """Member 3 lags. Then everything dies, and member 2 returns from a copy while member 1 stays down."""
    copy_folders(["registry-2"])
    with fault("old member", cluster.names):
        c.avoid = set()
        end(["registry-3"])
        time.sleep(3)
        load.last_words()
        end(cluster.names)
        put_back("registry-2")
        start([name for name in cluster.names if name != "registry-1"])
        time.sleep(12)
        start(["registry-1"])


def lose_members(load, lose):
    load.last_words()
    with fault(lose.__name__ + " every member", named("registry") + named("node")) as event:
        end(named("registry") + named("node"))
        event["registry_lost"] = time.time()
        for name in named("registry"):
            lose(name)
        start(named("registry"))
        argv = cluster.process("node-1")["argv"]
        join = re.search(r"--join[= ](\S+)", " ".join(argv))[1]
        node_folder = cluster.process("node-1")["dir"]
        flags = ["--join", join, "--secret-file", cluster.dir + "/secret", "--join-file", cluster.dir + "/join", "--servers-from", node_folder]
        result = sh(c.torpor, "registry", "rebuild", *flags)
        c.log("claim", what="one command rebuilds the registry", ok=result.returncode == 0, seen=result.stdout + result.stderr)
        start(named("node"))


def whole_cluster(load):
    kill(["node-1", "registry-1", "store-2"], 7)
    with fault("stall", ["node-2"]):
        cluster.signal("node-2", signal.SIGSTOP)
        time.sleep(9)
        cluster.signal("node-2", signal.SIGCONT)
    with fault("cut", ["node-3"]):
        cluster.cut("node-3", cluster.names)
        time.sleep(9)
        cluster.cut("node-3", cluster.names, mend=True)
    damage(load, named("node"))
    with fault("empty", ["node-1", "store-1"]):
        end(["node-1", "store-1"])
        empty("node-1")
        empty("store-1")
        start(["node-1", "store-1"])
    restart_in_order(load)
    old_member(load)
    lose_members(load, empty)
    copy_folders(named("registry"))
    lose_members(load, put_back)


def call_when_overdue(actor, cause):
    """Returns whether the actor took the request. If so, a router that does not hold it is asked at once for the registry's head."""
    time.sleep(3 * CHECKPOINT_EVERY + 2)
    e = c.call(actor, op="overdue", send=c.once, wait=2, cause=cause)
    if e["status"] == 200:
        c.do("head", actor, "GET", via=c.router(but=c.nodes[e["h"]["node"]]), send=c.once, after=e["attempt"])
    return e["status"] == 200


def while_overdue(load, actors, cause, grow=None):
    """Tries each kind of call on actors whose work cannot be saved. Returns a step that finishes the reboot."""
    held, rebooted, deleted = actors
    # A full store can gain room, and save the actor. It then grows again, so that its pause finds it overdue.
    tries_left = 3 if grow else 0
    while call_when_overdue(held, cause) and tries_left:
        tries_left -= 1
        grow(held)
    c.log("claim", what="`torpor ready` fails while saves are refused", ok=not is_ready())
    c.do("pause", held, suffix="/pause", send=c.once, overdue=True)
    # A request is held ahead of the reboot and the deletion, for longer than either waits.
    for actor in rebooted, deleted:
        c.spawn(c.call, actor, op="held", send=c.once, wait=8)
    time.sleep(0.5)
    key = fresh()
    load.reboot(rebooted, key, send=c.once, overdue=True)
    load.delete(deleted, send=c.once, overdue=True)
    return lambda mended: load.reboot(rebooted, key, mended=mended)


def await_saves(actor, finish_reboot):
    mended = time.time()
    c.call(actor, op="recovered", durable=True, mended=mended)
    finish_reboot(mended)


def start_actors(load, count):
    actors = [load.create("extra") for _ in range(count)]
    for actor in actors:
        c.call(actor, durable=True, wait=30)
    return actors


def two_servers_down(load):
    actors = start_actors(load, 3)
    down = ["store-1", "store-3"]
    with fault("two servers down", down, crashes=False) as event:
        end(down)
        event["refusing"] = [time.time()]
        for thread in [c.spawn(c.call, actor) for actor in actors]:
            thread.join()
        finish_reboot = while_overdue(load, actors, "store server")
        event["refusing"].append(time.time())
        start(down)
        await_saves(actors[0], finish_reboot)


def full(load):
    two_servers_down(load)
    # The hogs take the last 800 MiB of each disk, and save all of it. So their deletion frees several times what the others then need.
    hogs = start_actors(load, 3)
    actors = start_actors(load, 3)
    add_fillers(leave=800 * MIB)
    with fault("full store", named("store"), crashes=False) as event:
        is_full = threading.Event()
        is_over = threading.Event()
        threads = [c.spawn(fill_store, hog, is_full, is_over) for hog in hogs]
        assert is_full.wait(200), "the store never filled"
        event["refusing"] = [time.time()]
        for thread in [c.spawn(grow_until_refused, actor) for actor in actors]:
            thread.join()
        finish_reboot = while_overdue(load, actors, "full", grow_until_refused)
        is_over.set()
        for thread in threads:
            thread.join()
        event["refusing"].append(time.time())
        for hog in hogs:
            load.delete(hog)
        await_saves(actors[0], finish_reboot)
        note_disks()
    remove_fillers()


def tight(load):
    two_servers_down(load)
    # The hogs get the last 400 MiB of each disk, and nothing but their deletion gives any room back.
    hogs = start_actors(load, 3)
    actors = start_actors(load, 3)
    add_fillers(leave=400 * MIB)
    with fault("full store", named("store"), crashes=False) as event:
        for thread in [c.spawn(grow_without_rest, hog) for hog in hogs]:
            thread.join()
        event["refusing"] = [time.time()]
        for thread in [c.spawn(grow_without_rest, actor) for actor in actors]:
            thread.join()
        finish_reboot = while_overdue(load, actors, "full", grow_without_rest)
        event["refusing"].append(time.time())
        for hog in hogs:
            load.delete(hog)
        await_saves(actors[0], finish_reboot)
        note_disks()
    remove_fillers()


def add_fillers(leave):
    for name in named("store"):
        path = cluster.process(name)["dir"]
        sh("fallocate", "-l", str(shutil.disk_usage(path).free - leave), path + "/filler").check_returncode()


def note_disks():
    """Records what each store server holds. After a failure, that tells whether there was any room for the system to free."""
    for name in named("store"):
        path = cluster.process(name)["dir"]
        packs = 0
        volumes = 0
        for index in glob.glob(path + "/volumes/*.idx"):
            # A vacuum may be replacing the volume's files.
            with contextlib.suppress(OSError, struct.error), open(index, "rb") as file:
                # A row has a key, an offset and a size. A later row replaces an earlier one, and a deletion's size is negative.
                sizes = {key: size for key, _, size in struct.iter_unpack(">QIi", file.read())}
                volumes += os.path.getsize(index.removesuffix(".idx") + ".dat")
                packs += sum(size for size in sizes.values() if size > 0)
        free = shutil.disk_usage(path).free
        c.log("disk", at=time.time(), name=name, free_mib=free // MIB, packs_mib=packs // MIB, garbage_mib=(volumes - packs) // MIB)


def remove_fillers():
    for path in glob.glob(cluster.dir + "/store-*/filler"):
        os.remove(path)


def fill_store(hog, is_full, is_over):
    """Saves 16 MiB at a time, and goes on taking whatever room comes free."""
    while not is_over.is_set():
        c.call(hog, "/grow", send=c.once)
        while not is_over.is_set() and (paused := c.do("pause", hog, suffix="/pause", send=c.once))["status"] != 200:
            if "full" in str(paused["body"]):
                is_full.set()


def grow_until_refused(actor):
    for _ in range(5):
        for _ in range(4):
            c.call(actor, "/grow", send=c.once)
        time.sleep(3 * CHECKPOINT_EVERY + 1)
        if c.call(actor, send=c.once)["status"] != 200:
            return
    raise AssertionError(actor + " was never refused")


def grow_without_rest(actor):
    for _ in range(60):
        if c.call(actor, "/grow", send=c.once, wait=15)["status"] != 200:
            return
        time.sleep(0.5)
    raise AssertionError(actor + " was never refused")


def make_template():
    small = folder + "/small.tar"
    with tarfile.open(REPO + "/build/rootfs.tar") as whole, tarfile.open(small, "w") as kept:
        for member in whole:
            if not re.search("node|icu|perl|git|usr/share/", member.name + member.linkname):
                kept.addfile(member, whole.extractfile(member) if member.isfile() else None)
    with open(folder + "/template.bin", "wb") as file:
        file.write(b"unchanged".ljust(32) + os.urandom(256 << 10))
    copies = ["--copy", HERE + "/guest.py:/guest.py", "--copy", folder + "/template.bin:/template.bin"]
    result = c.cli("template", "create", "guest", "--rootfs", small, "--memory", "256MiB", *copies, "--", "python3", "/guest.py")
    assert result.returncode == 0, result
    os.remove(small)


def record(faults):
    make_template()
    c.log("run", mode=mode, checkpoint_every=CHECKPOINT_EVERY, skew=0.2 if mode == "outside" else 0)
    load = Load(c)
    print(time.strftime("%T"), "under load", flush=True)
    time.sleep(12)
    faults(load)
    time.sleep(8)
    load.finish()


def outside(load):
    while not os.path.exists(sys.argv[3]):
        time.sleep(0.5)


@contextlib.contextmanager
def small_store_disks():
    size = {"full": "2g", "tight": "1500m"}.get(mode)
    paths = [f"{folder}/cluster/store-{i}" for i in range(1, 5)] if size else []
    for path in paths:
        os.makedirs(path, 0o700)
        sh("mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "store", path).check_returncode()
    try:
        yield
    finally:
        for path in paths:
            sh("umount", "--lazy", path)


if mode == "outside":
    c.token = os.environ["TORPOR_TOKEN"]
    c.routers = sys.argv[4:]
    record(outside)
else:
    faults, flags = {
        "lone": (lone, f"--workers 8 --node-memory 1GiB --store {folder}/cluster/store"),
        "cluster": (whole_cluster, "--nodes 3 --workers 4 --node-memory 768MiB --netns --hurry"),
        "full": (full, "--nodes 3 --workers 5 --node-memory 2GiB"),
        "tight": (tight, "--nodes 3 --workers 5 --node-memory 2GiB"),
    }[mode]
    with small_store_disks():
        flags += f" --port 0 --deny-egress 0.0.0.0/0 --node-cache 256MiB --checkpoint-every {CHECKPOINT_EVERY}s"
        cluster = Cluster(c, *flags.split())
        try:
            record(faults)
            check = sh(c.torpor, "store", "check", "--dir", cluster.dir)
            c.log("claim", what="the store's check passes", ok=check.returncode == 0, seen=check.stdout + check.stderr)
        finally:
            # A node does not stop until it has saved its actors.
            remove_fillers()
            c.log("claim", what="the cluster stops cleanly", ok=cluster.stop() == 0)
            for name in cluster.names:
                with open(f"{folder}/{name}.log", "a") as kept:
                    kept.write(sh("cat", f"{cluster.dir}/{name}/log").stdout)
    shutil.rmtree(cluster.dir)
c.log("finished")
