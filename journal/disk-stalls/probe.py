#!/usr/bin/env python3
"""Times a log's sync and a fault's read beside each kind of work that a node gives its disk.

Usage: probe.py FOLDER ROUNDS [KIND...]. The kinds take turns, so that all meet the same machine.
"""
import collections
import ctypes
import mmap
import os
import random
import sys
import threading
import time
from collections.abc import Callable

MIB = 1 << 20
PACK = os.urandom(4 * MIB)
PACKS = 24
libc = ctypes.CDLL(None)
folder = sys.argv[1]
times: dict[tuple[str, str], list[float]] = collections.defaultdict(list)
doing = "nothing"


def path(i: int) -> str:
    return f"{folder}/pack-{i}"


def write_out(fd: int, offset: int = 0, length: int = 0) -> None:
    libc.sync_file_range(fd, ctypes.c_long(offset), ctypes.c_long(length), 7)


def write(i: int, finish: Callable[[int], None]) -> None:
    fd = os.open(path(i), os.O_WRONLY | os.O_CREAT)
    os.write(fd, PACK)
    finish(fd)
    os.close(fd)


def in_threads(threads: int, finish: Callable[[int], None]) -> None:
    def some(first: int) -> None:
        for i in range(first, PACKS, threads):
            write(i, finish)
    running = [threading.Thread(target=some, args=(k,)) for k in range(threads)]
    for thread in running:
        thread.start()
    for thread in running:
        thread.join()


def unlink() -> None:
    for i in range(PACKS):
        os.unlink(path(i))


def probe(name: str, call: Callable[[], object]) -> None:
    while True:
        kind, began = doing, time.monotonic()
        call()
        times[kind, name].append(1000 * (time.monotonic() - began))
        time.sleep(0.003)


KINDS: dict[str, Callable[[], None]] = {
    "nothing": lambda: time.sleep(0.2),
    "synced-8": lambda: in_threads(8, os.fsync),
    "synced-2": lambda: in_threads(2, os.fsync),
    "synced-1": lambda: in_threads(1, os.fsync),
    "written-8": lambda: in_threads(8, write_out),
    "written-1": lambda: in_threads(1, write_out),
}
log = os.open(f"{folder}/log", os.O_RDWR | os.O_CREAT)
os.write(log, PACK)
os.fsync(log)
direct = os.open(f"{folder}/log", os.O_RDONLY | os.O_DIRECT)
page = mmap.mmap(-1, 4096)


def sync() -> None:
    os.pwrite(log, PACK[:512], 0)
    os.fdatasync(log)


def read() -> None:
    os.preadv(direct, [page], 4096 * random.randrange(1, 1024))


threading.Thread(target=probe, args=("sync", sync), daemon=True).start()
threading.Thread(target=probe, args=("read", read), daemon=True).start()
for _ in range(int(sys.argv[2])):
    for name in sys.argv[3:] or KINDS:
        for doing, work in [(name, KINDS[name])] + [("unlink", unlink)] * (name != "nothing"):
            began = time.monotonic()
            work()
            times[doing, "whole"].append(1000 * (time.monotonic() - began))
            time.sleep(0.01)
            doing = "after " + doing.split("-")[0]
            time.sleep(0.1)
os.unlink(f"{folder}/log")
for (kind, name), all_times in sorted(times.items()):
    ms = sorted(all_times)
    print(f"{kind:14} {name:5} n={len(ms):4} p50 {ms[len(ms) // 2]:6.1f} p99 {ms[len(ms) * 99 // 100]:6.1f} worst {ms[-1]:6.1f}")
