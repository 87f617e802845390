"""Replays the pages that wakes missed against rules for a fault's window.

Usage: replay.py TRACE...   A trace comes from a node with trace.patch, which loads one page at each fault.
Prints, for each rule and trace, the mean faults of a wake and the MiB in their windows.
"""
import sys


def wakes(path):
    """Yields each wake's misses, as a page and the bounds of its mapping. It leaves out the first wakes, and audits."""
    found = []
    for line in open(path):
        f = line.split()
        if f[1] == "restore":
            found.append([])
        elif found and f[1] == "fault" and f[3] == "1":
            found[-1].append((int(f[2]), int(f[6]), int(f[7])))
    return [w for w in found[3:] if 200 < len(w) < 6000]


def beside(have, page, step):
    n = 0
    while n < 512 and page + step * (n + 1) in have:
        n += 1
    return n


def aligned(size):
    return lambda have, page, _: (page // size * size, page // size * size + size)


def around(reach):
    return lambda have, page, _: (page - reach, page + reach + 1)


def readahead(have, page, _):
    """One page, or more if it goes on from others, as a kernel reads a file."""
    below, above = beside(have, page, -1), beside(have, page, 1)
    if bool(below) == bool(above):
        return page, page + 1
    n = min(max(8, below + above), 256)
    return (page, page + n) if below else (page + 1 - n, page + 1)


def probing(downwards):
    """The pager's rule: see window.go."""
    def rule(have, page, seen):
        probes = seen.setdefault("probes", set())
        below, above = beside(have, page, -1), beside(have, page, 1) * downwards
        seen["ups"] = seen.get("ups", 0) + (page - 1 in probes)
        seen["downs"] = seen.get("downs", 0) + (page + 1 in probes) * downwards
        rises, falls = (seen[k] >= max(4, len(probes) // 6) for k in ("ups", "downs"))
        up = down = 1
        if below >= 32:
            up = below // 2
        elif above >= 32:
            down = above // 2
        elif below > 1 or below and rises:
            up = 16 - below % 16
        elif above > 1 or above and falls:
            down = 8
        elif not below + above:
            seen["lone"] = seen.get("lone", 0) + 1
            if seen["lone"] % 8 == 0 or not (rises or falls):
                probes.add(page)
            else:
                up, down = (8 if falls else 16) if rises else 1, 8 if falls else 1
        return page + 1 - down, page + up
    return rule


def replay(misses, rule):
    have, seen, faults = set(), {}, 0
    for page, low, high in misses:
        if page not in have:
            start, end = rule(have, page, seen)
            have.update(range(max(start, low), min(end, high)))
            faults += 1
    return faults, len(have) / 256


RULES = {
    "one page": aligned(1), "aligned 16 KiB": aligned(4), "aligned 64 KiB": aligned(16), "aligned 256 KiB": aligned(64),
    "8 pages each way": around(8), "readahead": readahead, "probes, upwards": probing(False), "probes, both ways": probing(True),
}
traces = [wakes(path) for path in sys.argv[1:]]
for name, rule in RULES.items():
    cells = []
    for trace in traces:
        faults, mib = (sum(column) / len(trace) for column in zip(*(replay(w, rule) for w in trace)))
        cells.append(f"{faults:.0f}, {mib:.0f}")
    print("|", name, "|", " | ".join(cells), "|")
