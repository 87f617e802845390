"""Judges the parts of a run together. A rule is broken if any part breaks it, and exercised if any part has a case."""
import collections
import concurrent.futures
import functools
import json
import os
import re

import judge
import plan
import spoil
from history import History

LIST = os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises.md")


@functools.cache
def read(folder: str) -> tuple[list[dict], History]:
    with open(os.path.join(folder, "record.jsonl")) as record:
        events = [json.loads(line) for line in record if line.endswith("\n")]
    return events, History(events)


def promise_numbers() -> dict[str, list[str]]:
    numbers = collections.defaultdict(list)
    with open(LIST) as text:
        for cells in (line.split("|") for line in text if re.match(r"\| \d+ \|", line)):
            for name in re.findall(r"\*\*([a-z0-9-]+)\*\*", cells[-2]):
                numbers[name].append(cells[1].strip())
    return numbers


def summary(folder: str) -> str:
    h = read(folder)[1]
    outcomes = collections.Counter(c.code or c.failure or "answered" for c in h.requests)
    return (f"{os.path.basename(folder)}, seed {h.of['run'][0]['seed']}: {len(h.calls)} calls, {len(h.of['use'])} commands and transfers, "
            f"{len(h.of['heard'])} reports, {len(h.links)} links, {len(h.subjects)} actors and {len(h.of['fault'])} faults"
            + "".join(f", in {end['at'] - h.start:.0f} s at a load of {end['load_average']:.0f}" for end in h.of["end"])
            + f". The recorder stood still for {sum(s['ended'] - s['began'] for s in h.of['stall']):.0f} s.\n"
            + "  Requests: " + ", ".join(f"{count} {outcome}" for outcome, count in outcomes.most_common()) + ".")


def apply_rules(names: list[str], folder: str) -> dict[str, tuple[int, list[str]]]:
    return {name: judge.problems(read(folder)[1], name) for name in names}


def is_noticed(folders: list[str], number: int) -> bool:
    return any(spoil.is_noticed(*read(folder), *spoil.SPOILERS[number]) for folder in folders)


def missing_parts(folders: list[str]) -> list[int]:
    """Each record names its own part in its seed, and all the parts of its run."""
    runs = [read(folder)[1].of["run"][0] for folder in folders]
    planned = {number for run in runs or [{}] for number in run.get("parts", range(1, plan.PARTS + 1))}
    return sorted(planned - {int(run["seed"].split("/")[1]) for run in runs})


def verdict(folders: list[str], only: list[str] | None) -> tuple[list[str], bool]:
    """Returns the verdict's lines, and whether every part is there, every rule was exercised and held, and every spoiling was noticed."""
    lines = [summary(folder) for folder in folders]  # This reads the records, before the pool's processes are forked.
    missing = missing_parts(folders)
    lines += [f"MISSING       part-{number} has no record" for number in missing]
    names, numbers, passed = only or list(judge.RULES), promise_numbers(), not missing
    with concurrent.futures.ProcessPoolExecutor(min(16, len(os.sched_getaffinity(0)))) as pool:
        results = list(pool.map(functools.partial(apply_rules, names), folders))
        noticed = [] if only else list(pool.map(functools.partial(is_noticed, folders), range(len(spoil.SPOILERS))))
    for name in names:
        cases = sum(result[name][0] for result in results)
        found = [f"{os.path.basename(folder)}: {problem}" for folder, result in zip(folders, results) for problem in result[name][1]]
        word = "BROKEN" if found else "held" if cases else "not exercised"
        passed &= word == "held"
        promises = f" (promises {', '.join(sorted(numbers[name], key=int))})" if numbers[name] else ""
        lines.append(f"{word:<13} {name}: {f'{len(found)} of ' if found else ''}{cases} {judge.RULES[name][0]}{promises}")
        lines += ["                  " + " ".join(problem.split()) for problem in found[:20 if only else 3]]
    if noticed:
        lines.append(f"The records were then spoiled in {len(noticed)} ways, and the judge noticed {sum(noticed)}.")
        lines += [f"MISSED        {rule} did not notice, or no record had a case to spoil: {spoiler.__name__.replace('_', ' ')}"
                  for (rule, spoiler), was in zip(spoil.SPOILERS, noticed) if not was]
    return lines, passed and all(noticed)
