#!/usr/bin/env python3
"""parts.py REPORT.json...: pools the reports, and says where the last one's time went, in ms. probes.patch adds most of the parts."""
import json
import sys
from typing import Any

Sample = dict[str, Any]
NAMES = {"queue": "q", "lease": "l", "restore": "r", "actor": "a", "xfaults": "f", "xfaultms": "fms", "xreads": "rd", "xreadms": "rdms",
         "xtreadms": "tms", "xsize": "MiB", "xWevict": "ev", "xWbusyram": "ram", "xWworker": "wk", "xWturn": "turn", "xWgrown": "grown"}


def parts(samples: list[Sample]) -> str:
    """Returns the mean of each part of the samples' time, and leaves out those under 1."""
    means = {short: sum(s["timing_ms"].get(name, 0) for s in samples) / len(samples) for name, short in NAMES.items()}
    for name in "stalled", "hold", "latency":
        means[name[:3]] = sum(s.get(name + "_ms", 0) for s in samples) / len(samples)
    return " ".join(f"{name}{mean:.0f}" for name, mean in means.items() if mean >= 1)


def read(path: str) -> list[Sample]:
    """Returns a report's answered requests, the quickest first."""
    with open(path) as report:
        samples = json.load(report)["phases"][-1]["samples"]
    return sorted((s for s in samples if not s.get("error")), key=lambda s: s["latency_ms"])


def spread(samples: list[Sample]) -> str:
    """Returns the count, the p50, the p90 and the p99."""
    times = sorted(s["latency_ms"] for s in samples) or [0]
    return f"n{len(samples)} " + "/".join(f"{times[len(times) * p // 100]:.0f}" for p in (50, 90, 99))


pooled = [s for path in sys.argv[1:] for s in read(path)]
served = read(sys.argv[-1])
n = len(served)
tiers = [f"{tier} {spread([s for s in pooled if s['woke_from'] == tier])}" for tier in ("disk", "memory")]
print("last", spread(served), "pooled", spread(pooled), *tiers)
print("middle half:", parts(served[n // 4:n - n // 4]))
print("slowest tenth:", parts(served[-n // 10:]))
for s in served[-5:]:
    print(s["woke_from"] + "1" * s.get("first_wake", False), s.get("tool", ""), parts([s]))
