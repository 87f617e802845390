#!/usr/bin/env python3
"""Measures what the catalog costs. It needs root, and `make build rootfs`. Run it from the top of the repository.

    measure.py latency OLD_TORPOR NEW_TORPOR    times the same calls on both programs, in turn
    measure.py takeover TORPOR                  times a creation right after the writer is frozen
    measure.py rebuild TORPOR ACTORS            times a snapshot and a rebuild of so many records
"""
import contextlib
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request


class Cluster:
    def __init__(self, program, nodes):
        self.program = program
        self.dir = tempfile.mkdtemp(prefix="catalog-")
        self.flags = ["--nodes", str(nodes), "--port", "0", "--workers", "2", "--node-memory", "2GiB", "--deny-egress", "0.0.0.0/0"]
        self.start()
        env = dict(os.environ, TORPOR_URL=self.info["routers"][0], TORPOR_TOKEN=self.info["token"])
        subprocess.run([program, "template", "create", "probe", "--rootfs", "build/rootfs.tar", "--copy", "test/testdata/probe.py:/guest.py",
                        "--", "python3", "/guest.py"], env=env, check=True, capture_output=True)

    def start(self):
        self.up = subprocess.Popen([self.program, "up", "--dir", self.dir, *self.flags], stderr=subprocess.DEVNULL)
        while not os.path.exists(self.dir + "/cluster.json"):
            assert self.up.poll() is None, "torpor up has ended"
            time.sleep(0.1)
        self.info = json.load(open(self.dir + "/cluster.json"))

    def stop(self):
        self.up.terminate()
        self.up.wait()

    def close(self):
        self.stop()
        shutil.rmtree(self.dir)

    def role(self, name):
        return [p for p in self.info["processes"] if p["role"] == name]

    def call(self, method, path, body=None, **headers):
        """Returns the milliseconds that a call took."""
        headers = {name.replace("_", "-"): value for name, value in headers.items()}
        headers.update({"Authorization": "Bearer " + self.info["token"], "Torpor-Wait": "1m"})
        with contextlib.closing(http.client.HTTPConnection(self.info["routers"][0].removeprefix("http://"))) as conn:
            conn.connect()
            began = time.monotonic()
            conn.request(method, path, json.dumps(body) if body else None, headers)
            answer = conn.getresponse()
            text = answer.read()
            assert answer.status < 300, text
            return (time.monotonic() - began) * 1000


def latency(old, new):
    for nodes in (1, 3):
        with contextlib.closing(Cluster(old, nodes)) as before, contextlib.closing(Cluster(new, nodes)) as after:
            times = {}
            for c in (before, after):
                c.call("PUT", "/v1/actors/a", {"template": "probe"})
                c.call("POST", "/v1/actors/a/http/log")
            for turn in range(200):
                for c in (before, after) if turn % 2 else (after, before):
                    took = {"pause": c.call("POST", "/v1/actors/a/pause")}
                    time.sleep(0.12)  # so that the wake's own segment is put at once, and competes with the wake
                    took["wake from memory"] = c.call("POST", "/v1/actors/a/http/log")
                    took["durable answer"] = c.call("POST", "/v1/actors/a/http/log", Torpor_Durable="true")
                    took["creation"] = c.call("PUT", f"/v1/actors/b{turn}", {"template": "probe"})
                    took["ordinary answer"] = c.call("POST", "/v1/actors/a/http/log")
                    for name, ms in took.items():
                        times.setdefault(name, {before: [], after: []})[c].append(ms)
            for name, both in times.items():
                cells = ["p50 %.1f, p90 %.1f" % (sorted(ms)[100], sorted(ms)[180]) for ms in both.values()]
                print(f"{nodes} nodes, {name}: before {cells[0]}; after {cells[1]} ms; load {os.getloadavg()[0]:.0f}", flush=True)


def takeover(program):
    def writes(p):
        request = urllib.request.Request(p["router"] + "/metrics", headers={"Authorization": "Bearer " + c.info["token"]})
        return b"\ntorpor_catalog_writer 1" in urllib.request.urlopen(request).read()

    with contextlib.closing(Cluster(program, 3)) as c:
        times = []
        for turn in range(20):
            time.sleep(1.3)
            writer = next(p for p in c.role("node") if writes(p))
            c.info["routers"][0] = next(p["router"] for p in c.role("node") if p is not writer)
            os.kill(writer["pid"], signal.SIGSTOP)
            times.append(round(c.call("PUT", f"/v1/actors/a{turn}", {"template": "probe"})))
            os.kill(writer["pid"], signal.SIGCONT)
        print("milliseconds:", sorted(times), f"load {os.getloadavg()[0]:.0f}")


def anonymous_mib(pid):
    return next(int(line.split()[1]) >> 10 for line in open(f"/proc/{pid}/status") if line.startswith("RssAnon"))


def rebuild(program, actors):
    with contextlib.closing(Cluster(program, 3)) as c:
        began, most = time.monotonic(), 0
        for first in range(0, int(actors), 1000):
            c.call("POST", "/v1/actors", {"template": "probe", "ids": [f"actor-{n}" for n in range(first, first + 1000)]})
            most = max(most, *(anonymous_mib(p["pid"]) for p in c.role("node")))
        print(f"registered in {time.monotonic() - began:.0f} s; the largest node's heap reached {most} MiB", flush=True)
        for p in c.role("node"):
            print(*(line for line in open(p["dir"] + "/log") if "put a snapshot" in line or "catalog" in line), sep="", end="")

        for p in c.role("node") + c.role("registry"):
            os.kill(p["pid"], signal.SIGKILL)
        time.sleep(2)
        for p in c.role("registry"):
            shutil.rmtree(p["dir"])
        members = [subprocess.Popen(p["argv"], stderr=subprocess.DEVNULL) for p in c.role("registry")]
        for what, more in (("an empty registry", []), ("a full registry", ["--force"])):
            began = time.monotonic()
            command = subprocess.Popen([program, "registry", "rebuild", "--dir", c.dir, "--json", *more])
            _, status, usage = os.wait4(command.pid, 0)
            print(f"rebuilt {what} in {time.monotonic() - began:.0f} s, with {usage.ru_utime + usage.ru_stime:.0f} s of CPU",
                  f"and {usage.ru_maxrss >> 10} MiB; status {status}; load {os.getloadavg()[0]:.0f}", flush=True)
        for m in members:
            m.terminate()
            m.wait()


{"latency": latency, "takeover": takeover, "rebuild": rebuild}[sys.argv[1]](*sys.argv[2:])
