#!/usr/bin/env python3
"""tail.py REPORT.json...: says where the time of a crowd's typical and slowest requests went. Times are in ms."""
import json
import sys
from typing import Any

Sample = dict[str, Any]


def parts(samples: list[Sample]) -> str:
    """Returns the mean of each part of the samples' time."""
    def mean(values: list[float]) -> str:
        return f"{sum(values) / len(samples):.0f}"
    names = sorted({name for s in samples for name in s["timing_ms"]})
    timed = [f"{name} {mean([s['timing_ms'].get(name, 0) for s in samples])}" for name in names]
    return " ".join([mean([s["latency_ms"] for s in samples]), *timed, "stalled", mean([s.get("stalled_ms", 0) for s in samples])])


for path in sys.argv[1:]:
    with open(path) as report:
        phases = json.load(report)["phases"]
    for phase in phases:
        served = sorted((s for s in phase["samples"] if not s.get("error")), key=lambda s: s["latency_ms"])
        n = len(served)
        print("middle half:", parts(served[n // 4:n - n // 4]))
        print("slowest tenth:", parts(served[-max(1, n // 10):]))
        for s in served[-6:]:
            first = "first" if s.get("first_wake") else ""
            print(f" at {s['at']:.0f} hold {s.get('hold_ms', 0):.0f}", s["woke_from"], first, s.get("tool", ""), parts([s]))
