"""Prints a line for each kind of request in the latest load of a hundredth, or the nodes' counters.

Usage: summary.py FOLDER_OF_RECORDS
       summary.py REQUESTS < the metrics of some nodes
"""

import collections
import gzip
import json
import pathlib
import sys

SERIES = ("torpor_fault", "torpor_loaded_bytes", "torpor_image_bytes", "torpor_sweeps", "torpor_fills", "torpor_store_link_wait_",
          "torpor_store_fetched", "process_cpu_seconds")


def print_counters(requests: int) -> None:
    sums: dict[str, float] = collections.defaultdict(float)
    for line in sys.stdin:
        if line.startswith(SERIES):
            name, value = line.rsplit(" ", 1)
            sums[name.removeprefix("torpor_").replace("_total", "")] += float(value) / (1e6 if "bytes" in name else 1)
    print("; ".join(f"{name} {n / requests:.3g}" for name, n in sums.items() if n))


def print_requests(folder: pathlib.Path) -> None:
    records = [json.load(gzip.open(path)) for path in folder.rglob("*-load.json.gz")]
    latest = max((r for r in records if "played" in r), key=lambda r: str(r["load"]["start"]))
    kinds = collections.defaultdict(list)
    for r in latest["played"]["samples"]:
        place = "near" if r.get("near") else "far"
        for kind in ("all", f"{r.get('guest')}, {place}", f"from {r.get('woke_from')}"):
            kinds[kind].append(float("inf") if "error" in r else r["latency_ms"])
    for kind, times in sorted(kinds.items()):
        times.sort()
        print(f"{kind}: {len(times)};", " / ".join(f"{times[int(share * (len(times) - 1))]:.0f}" for share in (0.5, 0.9, 0.99, 1)))


if sys.argv[1].isdigit():
    print_counters(int(sys.argv[1]))
else:
    print_requests(pathlib.Path(sys.argv[1]))
