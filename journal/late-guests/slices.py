"""Keeps giving every guest's thread under a cpu cgroup (v1) a time slice of 100 µs. It needs Linux 6.12 on x86-64."""

import ctypes
import glob
import os
import struct
import sys
import time

SCHED_SETATTR = 314
libc = ctypes.CDLL(None)
done: set[int] = set()
while True:
    for tasks in glob.glob(sys.argv[1] + "/torpor-*-*/[0-9]*/tasks"):
        try:
            with open(tasks) as f:
                for tid in set(map(int, f)) - done:
                    attr = struct.pack("IIQiIQQQ", 48, 0, 0, os.getpriority(os.PRIO_PROCESS, tid), 0, 100_000, 0, 0)
                    if libc.syscall(SCHED_SETATTR, tid, attr, 0) == 0:
                        done.add(tid)
        except OSError:
            pass  # The guest has ended.
    print(len(done), "threads", flush=True)
    time.sleep(0.3)
