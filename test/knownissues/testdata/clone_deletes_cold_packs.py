"""A drill on a clone of a cluster's disk must not cost the original its cold actors.

The disk is an ext4 image. Its clone is mounted at the same path while the original is stopped. --control mounts the clone at another
path.
With --copy-first, which is KD-7, the original wakes its actor, and a clone that had never run is then started at another path.
"""

import shutil
import subprocess
import sys

from rigs.deployed import Bucket, Cluster
from rigs.script import CONTROL, cleanups, main, need, say, until


def test():
    bucket, c = Bucket(), Cluster()

    def sh(line):
        return subprocess.run(line, shell=True, check=True, cwd=c.folder)

    def mount(image, name):
        return sh(f"mkdir -p {name} && mount -o loop {image} {name} && chmod 700 {name}")

    sh("truncate -s 2G original.img && mkfs.ext4 -q original.img")
    mount("original.img", "node1")
    cleanups.insert(
        0,
        lambda: (
            subprocess.run(["umount", "-lq", c.folder + "/node1", c.folder + "/elsewhere"], capture_output=True),
            shutil.rmtree(c.folder, ignore_errors=True),
        ),
    )
    c.alone("--cold-store", bucket.url, "--cold-after", "1s")
    c.template()
    c.create("a", "state = 'kept'")
    c.must("POST", "a/pause")
    need(until(lambda: c.cold_bytes("a") > 0, 40), "the actor did not go cold")
    node, cold = c.nodes[0], {k for k, size in bucket.packs().items() if size > 100_000}

    def change_disks(image, name):
        sh(
            f"rm -rf {node.folder}/cache; umount {node.folder}; test -e clone.img || cp --sparse=always original.img clone.img"
        )  # A cold actor has long left the cache.
        mount(image, name)
        node.folder = f"{c.folder}/{name}"

    first, second = ("clone.img", "elsewhere" if CONTROL else "node1"), ("original.img", "node1")
    if "--copy-first" in sys.argv:
        first, second = second, ("clone.img", "elsewhere")
    c.restart("--cold-after", "0", meanwhile=lambda: change_disks(*first))
    for _ in range(3):
        c.run("a", "", Torpor_Durable="true")
    until(lambda: not cold & set(bucket.objects), 20)
    say(f"after the first has run, {len(cold & set(bucket.objects))} of the {len(cold)} cold packs are left")
    c.restart(meanwhile=lambda: change_disks(*second))
    answer = c.ask("a", "out = state")
    return answer.status == 200, f"the actor of the cluster that had stood still gives {answer}"


main(test)
