#!/usr/bin/env python3
"""Reads the JSON of `torpor bench`, and says where the slowest requests of each group spent their time."""
import json
import sys
from collections import Counter

report = json.load(sys.stdin)
for phase in report["phases"]:
    for group in sorted({s.get("group", "") for s in phase["samples"]}):
        samples = sorted((s for s in phase["samples"] if s.get("group", "") == group), key=lambda s: s["latency_ms"] or 1e9)
        times = [round(samples[(len(samples) - 1) * p // 100]["latency_ms"] or 1e9) for p in (50, 90, 99, 100)]
        slowest = [s for s in samples[-len(samples) // 10:] if s["latency_ms"]]
        parts = {part: round(sum(s["timing_ms"][part] for s in slowest) / max(len(slowest), 1)) for part in ("queue", "restore", "actor")}
        print(phase["name"], group, f"n={len(samples)}", *times, "| slowest tenth:", *(f"{k} {v}" for k, v in parts.items()),
              *(f"{k}:{v}" for k, v in Counter(s["woke_from"] for s in slowest).items()))
capped = report.get("capped") or {}
print(*(f"{k} {v:.2f}" for k, v in capped.items() if "share" in k or k in ("demand", "refusals")),
      *(note[-45:] for note in report.get("notes", []) if "was served" in note or "Goodput" in note))
