#!/usr/bin/env python3
"""Prints what E2B's filter, ids, logs and detached commands do. Run it in a network namespace of its own, with no route out."""
import base64
import http.server
import json
import os
import re
import subprocess
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.append("test/scripts/testdata")
from promises_rig import Cluster

A, B = MOCKS = "192.0.2.10", "192.0.2.11"
ALL = "0.0.0.0/0"
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
for mock in MOCKS:
    subprocess.run(["ip", "addr", "add", mock + "/32", "dev", "lo"], check=True)
    handler = type("Mock", (http.server.BaseHTTPRequestHandler,), {"log_message": lambda *_: None})
    threading.Thread(target=http.server.ThreadingHTTPServer((mock, 8000), handler).serve_forever, daemon=True).start()


def api(key: str, method: str, path: str, body: dict | bytes = b"") -> tuple[int, dict]:
    status, _, text = c.call(method, path, body, {"Authorization": "Bearer " + key, "X-Forwarded-Proto": "https"})
    return status, json.loads(text or "{}")


def sh(box: dict, command: str) -> str:
    inside = {"E2b-Sandbox-Id": box["sandboxID"], "X-Access-Token": box["envdAccessToken"], "Authorization": ""}
    output = c.run(inside, "sh", "-c", command)[0].read()
    return b"".join(map(base64.b64decode, re.findall(rb'"stdout":"([^"]*)', output))).decode()


def reach(box: dict) -> list[str]:
    return sh(box, f"for a in {A} {B}; do curl -so /dev/null -m 5 $a:8000 && echo $a; done").split()


def create(key: str, template: str = "box", **options: object) -> dict:
    status, box = api(key, "POST", "/sandboxes", {"templateID": template, "timeout": 900, **options})
    assert status == 201, box
    return box


def preview(name: str) -> int:
    return c.call("GET", "/", headers={"Host": f"3000-{name}.example.test", "Authorization": ""})[0]


def try_filter(box: dict, path: str) -> None:
    for change in [{"denyOut": [A]}, {}, {"denyOut": [ALL], "allowOut": [B]}, {"denyOut": ["192.0.2.11/31"]}, {"denyOut": ["::ffff:" + A]},
                   {"denyOut": ["::ffff:192.0.2.0/120"]}, {"denyOut": [A + ":8000"]}, {"allow_internet_access": False}, {"denyOut": [""]},
                   {"denyOut": [ALL], "allowOut": [":80"]}, {"denyOut": [ALL], "allowOut": ["."]}, {"denyOut": [" " + A]},
                   {"denyOut": [A + "," + B]}, {"denyOut": [A] * 5000}, {"denyOut": [ALL], "allowOut": [ALL]}, {"denyOut": [A]}]:
        print(str(change)[:60], str(api(one, "PUT", path + "/network", change))[:110], reach(box))
    print("a fork", reach(api(one, "POST", path + "/fork", {})[1][0]["sandbox"]))
    snapshot = api(one, "POST", path + "/snapshots", {})[1]["snapshotID"]
    print("a snapshot", reach(create(one, snapshot)), "with no filter", reach(create(one, snapshot, network={"denyOut": []})))
    print("from the store", api(one, "POST", f"/v1/actors/{box['sandboxID']}/pause?drop=true")[0], reach(box))
    print("changed in a pause", api(one, "POST", path + "/pause", {})[0], api(one, "PUT", path + "/network", {"denyOut": [B]})[0],
          api(one, "POST", path + "/connect", {"timeout": 900})[0], reach(box))


def try_ids(box: dict, path: str) -> None:
    sh(box, "setsid python3 -m http.server 3000 >/dev/null 2>&1 & until curl -so /dev/null localhost:3000; do sleep .2; done")
    long, fork = box["sandboxID"], api(one, "POST", path + "/fork", {})[1][0]["sandbox"]["sandboxID"]
    print("previews: long, short, wrong, a fork, a fork with its source's secret",
          *map(preview, (long, long[:-12], long[:-11] + "a" * 11, fork, fork[:-11] + long[-11:])))
    calls = [("GET", ""), ("GET", "/logs"), ("GET", "/metrics"), ("PUT", "/network"), ("POST", "/connect"), ("POST", "/fork"), ("DELETE", "")]
    print("another tenant", [api(two, method, path + call, b"" if method in ("GET", "DELETE") else {})[0] for method, call in calls])
    print("its own list has the long id", long in str(api(one, "GET", "/v2/sandboxes")), "another's", api(two, "GET", "/v2/sandboxes"))
    print("a kill by the long id", api(one, "DELETE", "/sandboxes/" + fork)[0], preview(fork))


def try_logs(box: dict, path: str) -> None:
    sh(box, "echo 'é\x1b[2J\n" + "ü" * 300 + "'")
    print("the log", str(api(one, "GET", path + "/logs?limit=1000")[1]["logEntries"][-2:])[:500])
    print("bad queries", [api(one, "GET", f"{path}/logs?{q}")[0] for q in ("limit=0", "limit=-1", "start=x", f"start={2**63 - 1}")])


def try_detach() -> None:
    c.torpor("actor", "create", "job", "--template", "box")
    c.torpor("actor", "exec", "job", "--detach", "--", "sh", "-c", "sleep 25; date +%s > /tmp/ended")
    began = time.time()
    c.torpor("actor", "exec", "job", "--detach", "--", "true")
    node = api(c.token, "GET", "/v1/actors/job")[1]["node"]
    print("a move", api(c.token, "POST", "/v1/actors/job/resume?node=" + ("node-2" if node == "node-1" else "node-1"))[0])
    while api(c.token, "GET", "/v1/actors/job")[1]["state"] != "asleep" and time.time() < began + 100:
        time.sleep(1)
    print("a job of 25 s slept after", round(time.time() - began), "and ended after")
    subprocess.run(["bin/torpor", "actor", "exec", "job", "--", "sh", "-c", f"echo $(($(cat /tmp/ended) - {int(began)}))"],
                   env={**os.environ, "TORPOR_URL": c.routers[0], "TORPOR_TOKEN": c.token})


def try_interpreter() -> None:
    box = create(one, "code-interpreter-v1")
    port = {"E2b-Sandbox-Id": box["sandboxID"], "E2b-Sandbox-Port": "49999", "Authorization": ""}
    for code in ["x = 41", "print('\\ud800', '\\0')", "{'a': float('nan')}", "{1: b'x', (1, 2): 3}", "input()", "print('y' * 20_000_000)",
                 "import pandas as pd; pd.DataFrame({'a': [float('inf'), None]})", "x + 1", "import os; os._exit(1)", "1 + 1", None]:
        status, _, text = c.call("POST", "/execute", {"code": code}, {**port, "X-Access-Token": box["envdAccessToken"]})
        print(code, status, len(text), ascii(text[:330]))
    print("no token, another tenant's, the traffic token", [c.call("POST", "/execute", {"code": "1"}, {**port, **h})[0]
          for h in ({}, {"X-Access-Token": two}, {"E2b-Traffic-Access-Token": box["trafficAccessToken"]})])


with Cluster(nodes=2) as c:
    c.torpor("template", "create", "box", "--rootfs", "build/rootfs.tar", "--agent", "--allow-egress", A + ":8000", "--allow-egress", B + ":8000")
    c.torpor("template", "share", "box")
    for tenant in "one", "two":
        c.torpor("tenant", "create", tenant)
    one, two = (api(c.token, "POST", "/v1/tokens", {"tenant": tenant})[1]["token"] for tenant in ("one", "two"))
    job = threading.Thread(target=try_detach)
    job.start()
    first = create(one)
    for trial in try_filter, try_ids, try_logs:
        trial(first, "/sandboxes/" + first["sandboxID"])
    try_interpreter()
    job.join()
