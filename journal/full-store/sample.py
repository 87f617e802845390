#!/usr/bin/env python3
"""Plays `torpor verify full-machine`, and prints each second what is on its disk, in MiB.

    sample.py TORPOR FOLDER

`packs` are the packs that have not been deleted, with their copies. `garbage` is the rest of the servers' volumes, with their ballast.
`other` is logs, and spilled pages, whose files have no names.
"""
import glob
import os
import struct
import subprocess
import sys
import time


def allocated(pattern):
    total = 0
    for path in glob.glob(pattern, recursive=True):
        try:
            total += os.lstat(path).st_blocks * 512
        except OSError:
            pass  # Files come and go.
    return total


def packs_in(index):
    try:
        with open(index, "rb") as f:
            rows = f.read()
    except OSError:
        return 0
    sizes = {key: size for key, _, size in struct.iter_unpack(">QIi", rows[:len(rows) // 16 * 16])}
    return sum(size for size in sizes.values() if size > 0)


def sample(cluster):
    disk = os.statvfs(cluster)
    packs = sum(packs_in(index) for index in glob.glob(cluster + "/store-*/**/*.idx", recursive=True))
    figures = {
        "size": disk.f_blocks * disk.f_bsize,
        "free": disk.f_bavail * disk.f_bsize,
        "packs": packs,
        "garbage": allocated(cluster + "/store-*/**/*.dat") - packs,
        "cache": allocated(cluster + "/node-*/cache/packs/*"),
        "registry": allocated(cluster + "/registry-*/**"),
    }
    figures["other"] = figures["size"] - sum(size for name, size in figures.items() if name != "size")
    return figures


def main(torpor, folder):
    os.makedirs(folder)
    run = subprocess.Popen([torpor, "verify", "full-machine", "--seed", "900", "--dir", folder], stderr=subprocess.STDOUT)
    cluster = folder + "/full-machine/cluster"
    while run.poll() is None:
        if os.path.ismount(cluster):
            figures = " ".join(f"{name}={size >> 20}" for name, size in sample(cluster).items())
            print(time.strftime("%T"), figures, flush=True)
        time.sleep(1)
    return run.returncode


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
