"""Usage: timers.py DIR FAULT... Fires 60 timers of one actor together under each fault, and counts the calls that it remembers."""
import collections
import datetime
import json
import os
import signal
import subprocess
import sys
import time
import urllib.parse
import urllib.request
from typing import Any


def cluster() -> Any:
    with open(sys.argv[1] + "/cluster.json") as file:
        return json.load(file)


def call(method: str, path: str, body: Any = None) -> Any:
    headers = {"Authorization": "Bearer " + cluster()["token"], "Torpor-Wait": "60s"}
    data = json.dumps(body).encode() if body else None
    request = urllib.request.Request(cluster()["routers"][0] + "/v1/actors/" + path, data, headers, method=method)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as answer:
        return json.loads(answer.read() or "null")


def play(fault: str) -> None:
    actor = f"{fault}-{int(time.time())}"
    call("PUT", actor, {"template": "guest"})
    call("POST", actor + "/resume?node=node-2")
    names = [f"t{i:02}" for i in range(57)] + ["t09-cancel-t10", "t19-move-t20"] + (["t30-crash"] if fault == "crash" else [])
    due = int(time.time()) + 4
    at = datetime.datetime.fromtimestamp(due, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
    call("GET", actor + "/http/?" + urllib.parse.quote(", ".join(f"{name}={at}" for name in sorted(names))))
    time.sleep(max(0, due + 0.45 - time.time()))
    node = next(p for p in cluster()["processes"] if p["name"] == "node-2")
    if fault == "kill":
        os.kill(node["pid"], signal.SIGKILL)
        time.sleep(2)
        subprocess.Popen(node["argv"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True)
    elif fault.startswith("stop"):  # The number after it is in milliseconds.
        os.kill(node["pid"], signal.SIGSTOP)
        time.sleep(int(fault[4:]) / 1000)
        os.kill(node["pid"], signal.SIGCONT)
    elif fault == "pause":
        call("POST", actor + "/pause?drop=true")
    elif fault == "move":
        call("POST", actor + "/resume?node=node-3")
    while (left := {t["name"] for t in call("GET", actor + "/timers")["timers"]}) - {"t20", "t30-crash"} and time.time() < due + 70:
        time.sleep(0.2)
    took = time.time() - due
    counts = collections.Counter(call("GET", actor + "/http/"))
    odd = {name: counts[name] for name in names if counts[name] != (name not in ("t10", "t20", "t30-crash"))}
    print(f"{fault}: {took:.1f} s, {call('GET', actor)['rollbacks']} rollbacks, left {sorted(left)}, wrong counts {odd}", flush=True)
    if fault == "crash":
        call("DELETE", actor)


for each in sys.argv[2:]:
    play(each)
