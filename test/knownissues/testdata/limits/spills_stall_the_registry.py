#!/usr/bin/env python3
"""EAS-3. Four guests of 280 MiB of random pages are saved at once, on a node that shares a disk of 30 MB/s with its registry.

The store is on another disk. The registry must go on taking writes. In the control, the pages compress well.
"""
import os
import time

from load import Load
from rig import CONTROL, Unable, main, run, spawn

SIZE, RATE, LONGEST_WRITE = 280, 30_000_000, 2
BLKIO = "/sys/fs/cgroup/blkio"


def write(path, text):
    with open(path, "w") as file:
        file.write(text)


def play(c, slow_down):
    c.start("--node-memory", "2GiB", "--workers", "4", "--node-cache", "64MiB", "--store", c.disk + "/packs", "--checkpoint-every", "1h", "--lease", "5m")
    c.template("t", "--env", "WORDS=" + ("16" if CONTROL else "512"))
    load, names = Load(c), [f"a{i}" for i in range(4)]
    c.create("t", *names)
    slow_down(RATE)
    saves = spawn(load.each, lambda name: load.ask(name, f"size={SIZE}", wait=100, Torpor_Durable="true"), names)
    end, times = time.time() + 40, []
    while saves.is_alive() and time.time() < end:
        reply = c.call("PUT", f"/v1/actors/new-{len(times)}", {"template": "t"}, patience=20)
        times.append(reply.end - reply.start)
        time.sleep(0.1)
    slow_down(0)
    saves.join()
    if not all(r.ok for r in load.replies):
        raise Unable(load.replies)
    return max(times) < LONGEST_WRITE, f"beside the saves, the slowest of {len(times)} creations of an actor took {max(times):.1f} s"


def test(c):
    with open("/proc/self/cgroup") as file:
        own = next((BLKIO + line.split(":", 2)[2].strip() for line in file if ":blkio:" in line), None)
    if not own:
        raise Unable("it needs the blkio controller of cgroup v1")
    image, group = c.disk + "/image", f"{own}/spills-{os.getpid()}"
    run("truncate", "-s", "8G", image)
    run("mkfs.ext4", "-q", image)
    os.mkdir(c.dir)
    run("mount", "-o", "loop", image, c.dir)
    os.chmod(c.dir, 0o700)
    os.rmdir(c.dir + "/lost+found")
    device = os.stat(c.dir).st_dev

    def slow_down(rate):
        for way in ("read", "write"):
            write(f"{group}/blkio.throttle.{way}_bps_device", f"{os.major(device)}:{os.minor(device)} {rate}")

    os.mkdir(group)
    try:
        write(group + "/cgroup.procs", "0")
        return play(c, slow_down)
    finally:
        slow_down(0)
        if c.up:
            c.stop()
        write(own + "/cgroup.procs", "0")
        os.rmdir(group)


main(test)
