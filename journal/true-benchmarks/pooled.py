#!/usr/bin/env python3
"""pooled.py FOLDER: pools the samples of the storms and the workspaces that run.sh has kept, since one run has too few for a p99."""
import glob
import json
import math
import sys


def samples(name):
    for path in glob.glob(f"{sys.argv[1]}/{name}-*.json"):
        with open(path) as file:
            text = file.read()
        for phase in json.loads(text)["phases"] if text else []:
            yield from phase["samples"]


def show(what, times):
    times = sorted(times)
    if times:
        print(f"{what}: n{len(times)}", "/".join(f"{times[math.ceil(len(times) * share) - 1]:.0f}" for share in (0.5, 0.99, 1)))


def latency(sample):
    return math.inf if sample["latency_ms"] is None else sample["latency_ms"]


for group in "bystanders", "storm":
    own = [sample for sample in samples("storm") if sample["group"] == group]
    show(group, map(latency, own))
    show("  floor", (sample["floor_ms"] for sample in own))
tools = list(samples("workspace"))
show("workspace, whole", (latency(sample) + sample["twin_ms"] for sample in tools))
show("  twin", (sample["twin_ms"] for sample in tools))
show("  added", map(latency, tools))
