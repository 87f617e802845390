"""Measures the crowd on one machine, with any commit's product and this checkout's benchmark as its client. See ../crowd.md.

    measure.py fill PROGRAM [FLAGS]          starts the 108 workspaces in a cluster of PROGRAM
    measure.py run PROGRAM MEMORY [FLAGS]    restarts that cluster with 4 workers and a --node-memory, and measures it
    measure.py show REPORT                   sums up a report that --json has printed

FLAGS go to the benchmark. The cluster is kept in the folder CROWD.
"""
import collections
import contextlib
import json
import os
import subprocess
import sys
import time

ROOT = os.environ.get("CROWD", "/var/tmp/crowd")
BENCHMARK = os.environ.get("BENCHMARK", "bin/torpor")


@contextlib.contextmanager
def cluster(program, workers, memory):
    """Runs the cluster, and yields the environment that leads to it."""
    os.makedirs(ROOT, exist_ok=True)
    description = ROOT + "/cluster/cluster.json"
    with contextlib.suppress(FileNotFoundError):
        os.remove(description)
    command = [program, "up", "--dir", ROOT + "/cluster", "--port", "0", "--deny-egress", "0.0.0.0/0,::/0"]
    command += ["--workers", str(workers), "--node-memory", memory, "--node-cache", "16GiB"]
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=open(ROOT + "/up.log", "w"))
    try:
        while not os.path.exists(description):
            if process.poll() is not None:
                sys.exit(open(ROOT + "/up.log").read()[-1000:])
            time.sleep(0.2)
        running = json.load(open(description))
        yield os.environ | {"TORPOR_URL": running["routers"][0], "TORPOR_TOKEN": running["token"]}
    finally:
        process.terminate()
        process.wait()


def benchmark(environment, *flags):
    command = [BENCHMARK, "bench", "workspace", "--crowd", "--json", "--keep", ROOT + "/kept.json", *flags]
    done = subprocess.run(command, env=environment, stdout=open(ROOT + "/report.json", "w"), stderr=subprocess.PIPE, text=True)
    if done.returncode != 0:
        print(done.stderr[-600:])
    return done.returncode


def fill(program, *flags):
    workers = os.cpu_count() // 2
    with cluster(program, workers, f"{2 * workers + 2}GiB") as environment:
        return benchmark(environment, "--actors", "108", "--duration", "0", *flags)


def run(program, memory, *flags):
    with cluster(program, 4, memory) as environment:
        status = benchmark(environment, *flags)
    show(ROOT + "/report.json")
    return status


def spread(times):
    """Returns the p50, the p90, the p99 and the worst. A request that was never served counts as infinite."""
    times = sorted(float("inf") if t is None else t for t in times)
    return "/".join(f"{times[(len(times) * p + 99) // 100 - 1]:.0f}" for p in (50, 90, 99, 100))


def tool_of(request):
    kind = ("ts", "py", "cpp")[int(request["actor"].rsplit("-", 1)[1]) % 3]
    return f"{kind}.{request['group']}"


def show(path):
    report = json.load(open(path))
    for phase in report["phases"]:
        requests = phase["samples"]
        served = [r for r in requests if r["latency_ms"] is not None]
        slowest = sorted(served, key=lambda r: -r["latency_ms"])
        print(f"[{phase['name']}] n={len(requests)} unserved={len(requests) - len(served)}", spread(r["latency_ms"] for r in requests),
              *(f">{limit}:{sum(r['latency_ms'] > limit for r in served)}" for limit in (150, 500)),
              "queue", spread(r["timing_ms"]["queue"] for r in served))
        for tier in sorted({r["woke_from"] for r in served}):
            times = [r["latency_ms"] for r in served if r["woke_from"] == tier]
            print(f" {tier} n={len(times)} {spread(times)}", end="")
        rungs = {name.split('"')[1]: int(n) for name, n in phase.get("counters", {}).items() if "rung_wakes" in name}
        print("\n rungs", *(f"{rung}={n}" for rung, n in rungs.items()))
        slow = collections.Counter(tool_of(r) for r in served if r["latency_ms"] > 150)
        print(" >150", *(f"{tool}={n}" for tool, n in slow.most_common(6)))
        print(" top", *(f"{tool_of(r)},{r['woke_from'][:3]},{r['latency_ms']:.0f},q{r['timing_ms']['queue']:.0f}" for r in slowest[:6]))
    print("warm tests", *(f"{t['warm_ms']:.0f}" for t in report["tools"] if t["tool"] == "test"))
    print(*(note.split(" held ")[-1].split(" of ")[-1] for note in report["notes"] if " held " in note or "half" in note))
    print(f"actors={report['actors']} checked={report['checked']} wrong={len(report['wrong'] or [])} rollbacks={report['rollbacks']}")


sys.exit({"fill": fill, "run": run, "show": show}[sys.argv[1]](*sys.argv[2:]))
