"""A backup is taken under the load and some faults. Once the cluster has stopped, a lone node is restored from it, and its actors are read."""
import contextlib
import json
import os
import subprocess
import time

from cluster import ENV, Cluster, wait_until
from faults import Faults, fault
from load import Load
from successor import Lone

NAME = "backup-beside-a-lost-machine"


def destination(cluster: Cluster) -> str:
    return os.path.join(cluster.disk, "backups")


def create(cluster: Cluster) -> bool:
    began = time.time()
    done = subprocess.run([cluster.torpor, "backup", "create", destination(cluster), "--dir", cluster.dir, "--rate", "100MiB", "--json"],
                          capture_output=True, text=True, env=ENV, timeout=240)
    summary = json.loads(done.stdout or "{}")
    # The command must exit with 1 if it names an actor that it could not save, and must not fail for any other cause.
    made = bool(summary) and not summary.get("damaged") and done.returncode == (1 if summary.get("unsaved") else 0)
    cluster.recorder.write("backup", began=began, ended=time.time(), unsaved=summary.get("unsaved", []),
                           problem="" if made else f"{done.returncode}: {done.stdout[-1000:]} {done.stderr[-500:]}")
    return made


@fault("harmful")
def backup_beside_a_lost_machine(f: Faults, noted) -> None:
    """A node is killed while the backup has its actors saved. Another, a store server and the leader are killed while it copies."""
    def is_copying() -> bool:
        return sum(len(files) for _, _, files in os.walk(destination(f.cluster))) > 20

    f.await_repair()
    node = f.aim(10)
    with noted():
        backing_up = f.recorder.spawn(create, f.cluster)
        time.sleep(f.dice.uniform(0.2, 1.5))
        with f.killed(node):
            f.last(2)
        wait_until(lambda: is_copying() or not backing_up.is_alive(), 90)
        with f.killed(f.dice.choice(f.cluster.nodes), f.any_store(), f.cluster.leader()):
            f.last(4)
        backing_up.join()


def restore(load: Load, subjects: list[str]) -> None:
    """The guests must not reach the witness, which could not tell them from the originals."""
    cluster, recorder = load.cluster, load.recorder
    load.witness.shutdown()
    load.witness.server_close()
    with contextlib.closing(Lone(cluster, "restored")) as lone:
        began = time.time()
        problem = cluster.command("backup", "restore", destination(cluster), "--dir", lone.dir, "--secret-file", os.path.join(cluster.dir, "secret"))
        recorder.write("check", name="restore-works", at=time.time(), problem=problem)
        if not problem:
            lone.start()
            drill = Load(recorder, lone, load.witness, load.seed)
            drill.ids = load.ids
            drill.each(lambda subject: (drill.audit(subject, 20, restored=True), drill.insist(lambda: drill.get(subject, restored=True))), subjects)
        print(f"  the backup was restored and read in {time.time() - began:.0f} s", flush=True)
