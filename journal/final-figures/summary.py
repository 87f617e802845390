#!/usr/bin/env python3
"""summary.py NAME: reads the JSON of `torpor bench`, and prints each phase in a line or two.

A row is COUNT:P50/P99 in ms. "top" has enough of the slowest times to work out the p99 of three runs together.
"""
import json
import math
import sys


def ms(time: float | None) -> str:
    return "never" if time is None or math.isinf(time) else f"{time:.1f}" if abs(time) < 30 else f"{time:.0f}"


def row(r: dict) -> str:
    unserved = f" unserved {r['unserved']}" if r["unserved"] else ""
    return f"{r['name']} {r['requests']}:{ms(r['latency_ms']['p50'])}/{ms(r['latency_ms']['p99'])}{unserved}"


def cost(c: dict) -> str:
    return f"cpu {ms(c.get('cpu_ms', 0))} in {c['fetched_bytes'] / 2**20:.1f} out {c['stored_bytes'] / 2**20:.1f}"


report = json.load(sys.stdin)
print(f"{sys.argv[1]}: checked {report['checked']} wrong {len(report['wrong'] or [])} rollbacks {report['rollbacks']}")
for phase in report["phases"]:
    if report["workload"] == "requests":
        print("", row(phase["rows"][0]))
        continue
    rows = [r for i, r in enumerate(phase["rows"]) if i == 0 or r["latency_ms"] != phase["rows"][0]["latency_ms"]]
    if report["workload"] == "thrash":
        rows = rows[:1]
    words = [phase["name"], ", ".join(map(row, rows))]
    if phase["name"] != "first wake":
        times = sorted((math.inf if s["latency_ms"] is None else s["latency_ms"] for s in phase["samples"]), reverse=True)
        words += ["top", *map(ms, times[: min(12, len(times) * 3 // 100 + 2)]), cost(phase["per_request"])]
        if "pause_ms" in phase:
            words += ["pause", ms(phase["pause_ms"]["p50"])]
    print("", *words)
for floor in report.get("floors", [])[-1:]:
    print(" floor", ms(floor["floor_ms"]), "warm", ms(floor["warm_ms"]))
if stock := report.get("peer"):
    print(" stock", row(stock["wake"]), "pause", ms(stock["pause_ms"]["p50"]), cost(stock["per_request"]))
if capped := report.get("capped"):
    print("", *(f"{key} {capped[key]:.2f}" for key in ("demand", "goodput_share")))
for note in report.get("notes", []):
    if note.startswith(("The idle", "The p99", "Goodput")):
        print("", note)
