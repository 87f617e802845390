"""Notes what this machine does, every 2 s, until it is killed.

Usage: sample.py OUT.jsonl [METRICS_URL]

Start it after Torpor's processes. TORPOR_TOKEN must be set for a node's metrics. Every figure is a running total.
"""

import collections
import json
import os
import pathlib
import sys
import time
import urllib.request

EVERY = 2
SERIES = ("torpor_fault", "torpor_queue_seconds_sum", "torpor_save_seconds_sum", "torpor_store_link_wait", "torpor_store_fetched",
          "torpor_store_stored", "torpor_wakes_total", "torpor_checkpoints_total", "torpor_fills_total", "torpor_worker_saving")


def rows(path: str) -> list[list[str]]:
    return [line.split() for line in pathlib.Path(path).read_text().splitlines()]


def services() -> dict[str, str]:
    """Names the processes that outlast a run: Torpor's by their subcommand, and others by their program. Sandboxes are left out."""
    names = {}
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            argv = pathlib.Path(f"/proc/{pid}/cmdline").read_text().split("\0")
            sandboxed = os.readlink(f"/proc/{pid}/ns/pid") != os.readlink("/proc/self/ns/pid")
        except OSError:
            continue
        program = os.path.basename(argv[0])
        if program and not sandboxed:
            names[pid] = f"torpor {argv[1]}" if program == "torpor" else program
    return names


def ticks(names: dict[str, str]) -> dict[str, int]:
    used: collections.Counter[str] = collections.Counter()
    for pid, name in names.items():
        try:
            fields = pathlib.Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        except OSError:
            continue
        used[name] += int(fields[11]) + int(fields[12])
    return {name: n for name, n in used.items() if n > 20}


def metrics(url: str) -> dict[str, float]:
    request = urllib.request.Request(url, headers={"Authorization": "Bearer " + os.environ["TORPOR_TOKEN"]})
    try:
        with urllib.request.urlopen(request, timeout=1) as answer:
            lines = [line.rsplit(" ", 1) for line in answer.read().decode().splitlines() if line.startswith(SERIES)]
    except OSError:  # The node is stalled, or lost.
        return {}
    return {name.removeprefix("torpor_"): round(float(value), 2) for name, value in lines}


def main() -> None:
    names = services()
    with open(sys.argv[1], "a", buffering=1) as out:
        for n in range(1 << 30):
            time.sleep(EVERY - time.time() % EVERY)
            disks = [r for r in rows("/proc/diskstats") if r[2] in ("vda", "sda", "nvme0n1")]
            sample = {
                "at": round(time.time(), 2),
                "cpu": [int(t) for t in rows("/proc/stat")[0][1:9]],
                # Milliseconds with a request in flight, and sectors read and written.
                "disk": [sum(int(r[i]) for r in disks) for i in (12, 5, 9)],
                "sent": {r[0].rstrip(":"): int(r[9]) for r in rows("/proc/net/dev")[2:] if int(r[9]) > 1 << 20},
                "received": {r[0].rstrip(":"): int(r[1]) for r in rows("/proc/net/dev")[2:] if int(r[1]) > 1 << 20},
                "stalled": [int(rows(f"/proc/pressure/{of}")[0][4].removeprefix("total=")) for of in ("cpu", "io")],
                "ticks": ticks(names),
                "metrics": metrics(sys.argv[2]) if len(sys.argv) > 2 and n % 3 == 0 else {},
            }
            print(json.dumps(sample, separators=(",", ":")), file=out)


main()
