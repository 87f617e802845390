"""Prints how many of each load's requests ran beside their packs, and how long they took.

Usage: near.py REPORT.json...

Each file is the output of `torpor bench full-count report --json`.
"""

import json
import sys
from typing import Any


def find_requests(value: Any) -> list[dict[str, Any]]:
    if isinstance(value, dict):
        return [value] if isinstance(value.get("latency_ms"), (int, float)) else find_requests(list(value.values()))
    if isinstance(value, list):
        return [request for part in value for request in find_requests(part)]
    return []


def times(requests: list[dict[str, Any]]) -> str:
    ms = sorted(float("inf") if "error" in r else r["latency_ms"] for r in requests)
    return " / ".join(f"{ms[int(share * len(ms))]:.0f}" for share in (0.5, 0.9, 0.99)) if ms else "none"


for path in sys.argv[1:]:
    with open(path) as file:
        every = find_requests(json.load(file))
    near = [r for r in every if r.get("near")]
    far = [r for r in every if not r.get("near")]
    print(f"{path}: {len(every)} requests, {len(far) / len(every):.0%} far; p50 / p90 / p99: {times(every)};",
          f"near {times(near)}; far {times(far)}")
