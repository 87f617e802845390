#!/usr/bin/env python3
"""timeline.py FILE [SLOWEST]: prints the median wake of traced.py's spans, and some of the slowest.

Each cell is NAME FIRST-LAST COUNTxSUM, in ms from the request's arrival. Spans of other wakes that overlap it count too.
"""
import bisect
import statistics
import sys

MINOR = {"call", "activate", "leaves", "open", "file-plan", "file-ahead", "watch", "loose", "sweep-plan", "patches", "pause"}

Cell = tuple[float, float, float, float]
Wake = dict[str, Cell]


def read_wakes(path: str) -> list[Wake]:
    with open(path) as lines:
        spans = sorted((int(at) / 1000, int(took) / 1000, name) for name, at, took in map(str.split, lines))
    wakes = []
    for began, length, name in spans:
        if name != "call":
            continue
        wake: Wake = {}
        for at, took, name in spans[bisect.bisect(spans, (began,)):bisect.bisect(spans, (began + length,))]:
            first, last, count, total = wake.get(name, (at - began, 0, 0, 0))
            wake[name] = (first, max(last, at - began + took), count + 1, total + took)
        wake["request"] = (0, length, 1, length)
        is_audit = "sweep" in wake and wake["sweep"][2] > 60
        if "restore" in wake and wake["restore"][0] < length / 2 and not is_audit:
            wakes.append(wake)
    return wakes


def describe(wake: Wake) -> str:
    cells = sorted((item for item in wake.items() if item[0] not in MINOR), key=lambda item: item[1][0])
    return ", ".join(f"{name} {a:.0f}-{b:.0f}" + (f" {n:.0f}x{s:.0f}" if n > 1 else "") for name, (a, b, n, s) in cells if s >= 1)


def main() -> None:
    wakes = read_wakes(sys.argv[1])
    wakes = wakes[len(wakes) // 4:]
    median: Wake = {}
    for name in {name for wake in wakes for name in wake}:
        cells = [wake[name] for wake in wakes if name in wake]
        if 2 * len(cells) > len(wakes):
            first, last, count, total = map(statistics.median, zip(*cells))
            median[name] = (first, last, count, total)
    print(f"median of {len(wakes)}:", describe(median))
    for wake in sorted(wakes, key=lambda wake: -wake["request"][1])[:int(sys.argv[2]) if sys.argv[2:] else 0]:
        print("slow:", describe(wake))


main()
