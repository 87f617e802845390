"""Plays `packed` or `thrash`, and makes first backups during half of its load. After `thrash` it restores the last, and checks that.

    unshare -n python3 journal/backups/under_load.py RATE[,RATE...] WORKLOAD [FLAGS OF THE BENCHMARK]

The rates take turns, and each backup is followed by a rest of the same length. Run it as root, after `make build rootfs`.
"""

import collections
import itertools
import json
import pathlib
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.request

TORPOR = "bin/torpor"
Window = tuple[float, float, str]  # These are a backup's start and end, in seconds of the load, and its rate.


def torpor(*args: object) -> None:
    began = time.monotonic()
    said = subprocess.run([TORPOR, *map(str, args)], check=True, stdout=subprocess.PIPE, text=True).stdout
    print(f"{time.monotonic() - began:.1f} s: {said.split('. ')[0]}", flush=True)


def checkpoints(cluster: pathlib.Path) -> dict[str, int]:
    info = json.loads((cluster / "cluster.json").read_text())
    request = urllib.request.Request(info["routers"][0] + "/v1/actors?limit=1000", headers={"Authorization": "Bearer " + info["token"]})
    return {a["id"]: a["checkpoint"] for a in json.load(urllib.request.urlopen(request))["actors"]}


def show_latencies(report: pathlib.Path, windows: list[Window]) -> None:
    groups: dict[str, list[float]] = collections.defaultdict(list)
    for sample in json.loads(report.read_text())["phases"][0]["samples"]:
        rate = next((rate for start, end, rate in windows if start <= sample["at"] < end), "none")
        groups[rate].append(sample["latency_ms"])
    for rate, times in groups.items():
        times.sort()
        print(rate, len(times), "requests:", *(f"p{p} {times[len(times) * p // 100]:.1f}" for p in (50, 90, 95, 99)))


def restore(top: pathlib.Path, before: dict[str, int]) -> None:
    new = top / "new"
    torpor("backup", "restore", top / "whole", "--dir", new, "--secret-file", top / "secret")
    with subprocess.Popen([TORPOR, "up", "--dir", new, "--deny-egress", "0.0.0.0/0,::/0"], stderr=subprocess.DEVNULL) as up:
        try:
            while up.poll() is None and not (new / "cluster.json").exists():
                time.sleep(0.1)
            torpor("store", "check", "--dir", new)
            after = checkpoints(new)
            print(sum(after.get(name, -1) < n for name, n in before.items()), "of", len(before), "actors are missing or older")
        finally:
            up.terminate()


def main(top: pathlib.Path, rates: str, workload: str, *flags: str) -> None:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    report, progress = top / "report", top / "progress"
    command = [TORPOR, "bench", workload, "--json", "--dir", str(top / "old"), *flags]
    windows: list[Window] = []
    before: dict[str, int] = {}

    def is_over() -> bool:
        return bench.poll() is not None or "checking answers" in progress.read_text()

    with subprocess.Popen(command, stdout=report.open("w"), stderr=progress.open("w")) as bench:
        while f"\n{workload} " not in progress.read_text():
            assert bench.poll() is None, progress.read_text()
            time.sleep(0.02)
        began = time.monotonic()
        time.sleep(10)
        for rate in itertools.cycle(rates.split(",")):
            if is_over():
                break
            heads, start = checkpoints(top / "old"), time.monotonic() - began
            create = [TORPOR, "backup", "create", str(top / "next"), "--dir", str(top / "old"), "--rate", rate]
            with subprocess.Popen(create, stdout=subprocess.DEVNULL) as backup:
                while backup.poll() is None and not is_over():
                    time.sleep(0.05)
                windows.append((start, time.monotonic() - began, rate))
                if backup.poll() is None:
                    backup.kill()
                    break
            assert backup.returncode == 0
            before = heads
            shutil.rmtree(top / "whole", ignore_errors=True)
            if workload == "packed":
                shutil.rmtree(top / "next")  # Two backups may not fit beside the store.
            else:
                (top / "next").rename(top / "whole")
            rested = time.monotonic() + windows[-1][1] - start
            while time.monotonic() < rested and not is_over():
                time.sleep(0.05)
    assert bench.returncode == 0, progress.read_text()[-1000:]
    print("backups:", *(f"{rate} {end - start:.1f} s," for start, end, rate in windows))
    if workload == "packed":
        show_latencies(report, [(0, 10, "the first 10 s"), *windows])
        return
    (top / "old/secret").rename(top / "secret")
    for spent in ("old", "next"):
        shutil.rmtree(top / spent, ignore_errors=True)  # The restore needs the room.
    restore(top, before)


with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
    main(pathlib.Path(folder), *sys.argv[1:])
