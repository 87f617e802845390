"""Prints where the time of a run of `torpor bench full-count` went.

Usage: table.py FOLDER...

The folders hold the run's records, and each machine's samples-PLACE.jsonl.gz from sample.py.
"""

import bisect
import collections
import datetime
import gzip
import json
import pathlib
import statistics
import sys
from typing import Any

Row = dict[str, Any]
STAGES = ("queue", "lease", "restore", "actor")


def at_share(values: list[float], share: float) -> float:
    return sorted(values)[min(len(values) - 1, int(share * len(values)))]


def spread(values: list[float], form: str = ".0f") -> str:
    return " / ".join(format(at_share(values, share), form) for share in (0.5, 0.9, 1))


def seconds(text: str) -> float:
    return datetime.datetime.fromisoformat(text[:19] + "+00:00").timestamp() + float("0" + text[19:].rstrip("Z"))


def received(sample: Row) -> int:
    """A tunnel's packets may be counted only at its own device, so this goes by the busiest."""
    return max((int(n) for device, n in sample.get("received", {}).items() if device != "lo"), default=0)


def use(samples: list[Row], begin: float, end: float) -> Row:
    """Returns what one machine did between two times. Processor time is in shares of all that it had."""
    times = [s["at"] for s in samples]
    inside = samples[bisect.bisect_left(times, begin):bisect.bisect_right(times, end)]
    first, last = inside[0], inside[-1]
    length = last["at"] - first["at"]
    user, nice, system, idle, iowait, irq, softirq, steal = (b - a for a, b in zip(first["cpu"], last["cpu"]))
    whole = user + nice + system + idle + iowait + irq + softirq + steal
    ticks = {name: (n - first["ticks"].get(name, 0)) / whole for name, n in last["ticks"].items()}
    node = ticks.pop("torpor node", 0) + ticks.pop("torpor-volume-server", 0) + ticks.pop("torpor registry", 0)
    store = ticks.pop("weed", 0) + ticks.pop("torpor store", 0)
    busy = (user + nice + system + irq + softirq) / whole
    return {
        "sandboxes and kernel": busy - node - store - sum(ticks.values()), "node": node, "store server": store,
        "tunnel and others": sum(ticks.values()), "stolen": steal / whole, "idle for the disk": iowait / whole, "idle": idle / whole,
        "disk busy": (last["disk"][0] - first["disk"][0]) / 1000 / length,
        "a task waits for a processor": (last["stalled"][0] - first["stalled"][0]) / 1e6 / length,
        "sent, MB/s": (last["sent"].get("eth0", 0) - first["sent"].get("eth0", 0)) / 1e6 / length,
        "received, MB/s": (received(last) - received(first)) / 1e6 / length,
        "read, MB/s": (last["disk"][1] - first["disk"][1]) * 512 / 1e6 / length,
        "written, MB/s": (last["disk"][2] - first["disk"][2]) * 512 / 1e6 / length,
    }


def print_use(name: str, uses: list[Row]) -> None:
    means = {key: statistics.mean(u[key] for u in uses) for key in uses[0]}
    print(f"  {name}: " + ", ".join(f"{key} {n:.1f}" if "MB" in key else f"{key} {n:.0%}" for key, n in means.items()))


def print_requests(name: str, requests: list[Row]) -> None:
    def mean(values: Any) -> float:
        return float(statistics.mean(list(values)))

    parts = {stage: mean(r["timing_ms"].get(stage, 0) for r in requests) for stage in STAGES}
    parts["stalled in the hold"] = mean(r.get("stalled_ms", 0) for r in requests)
    parts["actor"] -= parts["stalled in the hold"]
    whole = mean(r["latency_ms"] for r in requests)
    parts["gate, hops, retries"] = whole - sum(parts.values())
    tiers = collections.Counter(r["woke_from"] for r in requests)
    print(f"  {name}: {whole:.0f} ms = " + ", ".join(f"{stage} {ms:.0f}" for stage, ms in parts.items())
          + f"; hold {mean(r.get('hold_ms', 0) for r in requests):.0f}; {dict(tiers)}")


def rung_of(request: Row) -> str:
    return str(request["woke_from"]) + (", near" if request.get("near") else ", far")


def print_kinds(served: list[Row]) -> None:
    """Splits a phase of the real size by rung, by kind of actor, and by both. The requests are in the order of their latency."""
    for form in ("{rung}", "{guest}", "{rung}; {guest}"):
        kinds = collections.defaultdict(list)
        for r in served:
            kinds[form.format(rung=rung_of(r), guest=r["guest"])].append(r)
        for kind, own in sorted(kinds.items()):
            times = [r["latency_ms"] for r in own]
            print(f"  {kind}: {len(own)} requests, p50 {at_share(times, 0.5):.0f}, p90 {at_share(times, 0.9):.0f},",
                  f"p99 {at_share(times, 0.99):.0f}, {sum(t >= 500 for t in times)} of 500 ms or more")
            print_requests("  typical", own[len(own) * 45 // 100:len(own) * 55 // 100 + 1])
            print_requests("  slowest 1%", own[len(own) * 99 // 100:])


def print_phase(name: str, requests: list[Row], begin: float, end: float, machines: dict[int, list[Row]]) -> None:
    served = sorted((r for r in requests if "error" not in r), key=lambda r: float(r["latency_ms"]))
    if not served:
        print(f"{name}: none of {len(requests)} requests was served")
        return
    times = [r["latency_ms"] for r in served] + [float("inf")] * (len(requests) - len(served))
    print(f"{name}: {len(requests)} requests, {len(requests) - len(served)} unserved; p50 {at_share(times, 0.5):.0f},",
          f"p90 {at_share(times, 0.9):.0f}, p99 {at_share(times, 0.99):.0f}; holds keep",
          f"{sum(r.get('hold_ms', 0) for r in requests) / 1000 / (end - begin):.0f} cores busy")
    slowest = served[len(served) * 99 // 100:]
    print_requests("typical (p45 to p55)", served[len(served) * 45 // 100:len(served) * 55 // 100 + 1])
    print_requests("slowest 1%", slowest)
    by_server = collections.defaultdict(list)
    for r in served:
        by_server[int(r["node"].removeprefix("machine-"))].append(r)
    print("  servers' own p99, half / 90% / last:", spread([at_share([r["latency_ms"] for r in own], 0.99) for own in by_server.values()]))
    print("  servers' requests, half / 90% / most:", spread([len(own) for own in by_server.values()]))
    uses = {place: use(machines[place], begin, end) for place in by_server}
    slow = collections.Counter(int(r["node"].removeprefix("machine-")) for r in slowest).most_common(max(1, len(by_server) // 10))
    print(f"  the worst tenth of the servers has {sum(n for _, n in slow) / len(slowest):.0%} of the slowest 1%, and",
          f"{sum(len(by_server[place]) for place, _ in slow) / len(served):.0%} of the requests")
    print_use("the other servers", [u for place, u in uses.items() if place not in dict(slow)])
    print_use("the worst tenth", [uses[place] for place, _ in slow])
    print_use("the registry", [use(machines[place], begin, end) for place in range(3)])
    if "guest" in served[0]:
        print_kinds(served)
        for place, samples in sorted(machines.items()):
            print_use(f"machine {place}", [use(samples, begin, end)])
    if all(r.get("group") == "storm" for r in requests):
        ends = [max(r["ends"] for r in own) - begin for own in by_server.values()]
        print("  servers' last answers, s from the start, half / 90% / last:", spread(ends, ".1f"))


def print_load(records: list[Row], machines: dict[int, list[Row]]) -> None:
    load = records[0]["load"]
    start = begin = seconds(load["start"])
    requests = [r for record in records for r in record["played"]["samples"]]
    for r in requests:
        r["ends"] = start + r["at"] + ((r["latency_ms"] or 0) + r.get("hold_ms", 0)) / 1000
    for part in load["parts"]:
        end = begin + part["length"] / 1e9
        inside = [r for r in requests if begin <= start + r["at"] < end]
        for group in sorted({r.get("group", "") for r in inside}):
            own = [r for r in inside if r.get("group", "") == group]
            print_phase(f"{part['name']} at {load['rate']:.0f}/s {group}".strip(), own, begin, end, machines)
        begin = end


def main() -> None:
    files = {path.name: path for folder in sys.argv[1:] for path in pathlib.Path(folder).rglob("*.gz")}
    machines = {int(name.split("-")[1].split(".")[0]): [json.loads(line) for line in gzip.open(path)]
                for name, path in files.items() if name.startswith("samples-")}
    loads = collections.defaultdict(list)
    for name, path in files.items():
        if name.endswith("-load.json.gz") and "played" in (record := json.load(gzip.open(path))):
            loads[record["load"]["start"]].append(record)
    for _, records in sorted(loads.items()):
        print_load(records, machines)


if __name__ == "__main__":
    main()
