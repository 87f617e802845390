#!/usr/bin/env python3
"""Times the tools of tools.py in actors of several builds, which take turns. It needs root.

For each tool and build it prints the median time of each turn, and the processor time of the whole cluster for one run, in ms.
"""
import argparse, concurrent.futures, glob, json, os, signal, statistics, subprocess, time

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("dir", help="keeps a cluster for each build, so that the next run need not import build/workspace.tar again")
parser.add_argument("bins", nargs="+", help="folders such as the bin/ that `make build` makes")
parser.add_argument("--tools", default="git-small,git-large,rg-small,rg-large,gcc,g++,gcc-4,node")
parser.add_argument("--cpus", default="4", help="each actor's limit; another value needs another dir")
parser.add_argument("--actors", type=int, default=1, help="how many run the tool at once")
parser.add_argument("--seconds", default="2", help="the length of a turn")
parser.add_argument("--turns", type=int, default=3)
args = parser.parse_args()
with open(os.path.join(os.path.dirname(__file__), "tools.py")) as f:
    TOOLS = f.read()


class Cluster:
    def __init__(self, number, folder):
        self.name = folder
        self.program = os.path.join(folder, "torpor")
        self.dir = os.path.join(args.dir, str(number))
        self.actors = [f"a{os.getpid()}-{i}" for i in range(args.actors)]
        command = [self.program, "up", "--dir", self.dir, "--port", "0", "--deny-egress", "0.0.0.0/0"]
        self.process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def torpor(self, *words):
        with open(os.path.join(self.dir, "cluster.json")) as f:
            cluster = json.load(f)
        env = {"TORPOR_URL": cluster["routers"][0], "TORPOR_TOKEN": cluster["token"]}
        return subprocess.run([self.program, *words], env=env, check=True, stdout=subprocess.PIPE, text=True).stdout

    def prepare(self):
        time.sleep(3)  # for cluster.json
        if "workspace" not in self.torpor("template", "list", "--json"):
            self.torpor("template", "create", "workspace", "--rootfs", "build/workspace.tar", "--agent",
                        "--memory", "2GiB", "--cpus", args.cpus)
        for actor in self.actors:
            self.torpor("actor", "create", actor, "--template", "workspace")

    def run(self, tool, seconds):
        """Returns the time of each run, in all actors."""
        def run_in(actor):
            return self.torpor("actor", "exec", actor, "-u", "root", "--", "python3", "-c", TOOLS, seconds, tool)

        with concurrent.futures.ThreadPoolExecutor(len(self.actors)) as pool:
            return [float(ms) for output in pool.map(run_in, self.actors) for ms in output.split()]

    def cpu_ms(self):
        """Returns the processor time of the cluster's living processes."""
        parents = {}
        ticks = {}
        for path in glob.glob("/proc/[0-9]*/stat"):
            try:
                with open(path) as f:
                    fields = f.read().rpartition(")")[2].split()
            except OSError:
                continue  # It has ended.
            pid = int(path.split("/")[2])
            parents[pid] = int(fields[1])
            ticks[pid] = int(fields[11]) + int(fields[12])
        family = [self.process.pid]
        for member in family:
            family += [pid for pid, parent in parents.items() if parent == member]
        return sum(ticks[pid] for pid in family) * 1000 / os.sysconf("SC_CLK_TCK")


def compare(clusters, tool):
    medians = {c: [] for c in clusters}
    cpu = {c: [] for c in clusters}
    for c in clusters:
        c.run(tool, "0")  # to fill the caches
    for _ in range(args.turns):
        for c in clusters:
            before = c.cpu_ms()
            times = c.run(tool, args.seconds)
            cpu[c].append((c.cpu_ms() - before) / len(times))
            medians[c].append(statistics.median(times))
    for c in clusters:
        times = " ".join(f"{ms:5.0f}" for ms in sorted(medians[c]))
        print(f"{tool:10} {c.name:28} time {times}   processor {statistics.median(cpu[c]):6.0f}", flush=True)


clusters = [Cluster(number, folder) for number, folder in enumerate(args.bins)]
try:
    with concurrent.futures.ThreadPoolExecutor() as pool:
        list(pool.map(Cluster.prepare, clusters))
    for tool in args.tools.split(","):
        compare(clusters, tool)
    for c in clusters:
        for actor in c.actors:
            c.torpor("actor", "delete", actor)
finally:
    for c in clusters:
        c.process.send_signal(signal.SIGINT)
    for c in clusters:
        c.process.wait()
