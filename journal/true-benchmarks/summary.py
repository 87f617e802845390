#!/usr/bin/env python3
"""summary.py LABEL <REPORT.json: prints a report of `torpor bench --json` in a few lines. Times are p50/p99/max, in ms."""
import json
import sys


def ms(value):
    return "never" if value is None else f"{value:.0f}"


def times(spread, requests):
    return "/".join([ms(spread["p50"]), ms(spread["p99"]) if requests >= 300 else "-", ms(spread["max"])])


def describe(row):
    n = row["requests"]
    if twinned := row.get("against_twin"):
        return f"n{n} " + " ".join(f"{name} {times(twinned[name + '_ms'], n)}" for name in ("whole", "twin", "added"))
    text = f"n{n} {times(row['latency_ms'], n)}"
    if floor := row.get("floor_ms"):
        text += " F" + ms(floor["p99" if n >= 300 else "max"])
    return text


report = json.load(sys.stdin)
print(f"#{sys.argv[1]} checked {report['checked']} wrong {len(report['wrong'] or [])} rollbacks {report['rollbacks']}")
for name in "idle", "forks":
    if name in report:
        print(*(f"{key} {value:.4g}" for key, value in report[name].items()))
for phase in report["phases"]:
    whole, *rows = phase["rows"]
    parts = [f"{phase['name']}: {describe(whole)}"]
    if whole["unserved"]:
        parts.append(f"unserved {whole['unserved']}")
    if phase["name"] != "first wake":
        parts += [f"{row['name'][:7]} {describe(row)}" for row in rows if 10 <= row["requests"] < 0.9 * whole["requests"]]
        if worker := phase.get("worker_ms"):
            parts.append(f"good {phase['goodput_per_s']:.1f}/{phase.get('floor_goodput_per_s', 0):.1f}")
            parts.append("w " + ",".join(ms(value) for value in worker.values()))
        if pause := phase.get("pause_ms"):
            parts.append(f"pause {ms(pause['p50'])}")
        cost, machine = phase["per_request"], phase["machine"]
        parts.append(f"cpu {ms(cost.get('cpu_ms', 0))} MiB {cost['fetched_bytes'] / 2**20:.0f},{cost['stored_bytes'] / 2**20:.1f}")
        parts.append(f"cores {phase.get('processors', 0):.1f} steal {100 * machine['steal_share']:.1f} sync {ms(machine['slowest_sync_ms'])}")
    print(*parts, sep="; ")
for row in report.get("pooled", []):
    print(f"{row['name']}: {describe(row)}")
