#!/usr/bin/env python3
"""burst.py forks|creates|idle COUNT NODES WORKERS MEMORY: times a burst of first commands, sent as E2B's SDK sends them."""
import http.client
import json
import os
import shutil
import struct
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

SERVER = "import os, http.server as h; kept = os.urandom(50 << 20); open('/tmp/up', 'w'); h.test(h.SimpleHTTPRequestHandler)"


def post(path: str, body: bytes, headers: dict[str, str]) -> bytes:
    connection = http.client.HTTPConnection(cluster["routers"][0].removeprefix("http://"), timeout=60)
    connection.request("POST", path, body, headers)
    return connection.getresponse().read()


def manage(path: str, **body: object) -> dict | list:
    return json.loads(post(path, json.dumps(body).encode(), {"X-API-Key": cluster["token"]}))


def create() -> dict:
    return manage("/sandboxes", templateID="box", timeout=900)


def run(box: dict, command: str) -> str:
    """Returns "ok", or what went wrong."""
    message = json.dumps({"process": {"cmd": "/bin/bash", "args": ["-l", "-c", command]}}).encode()
    headers = {"E2b-Sandbox-Id": box["sandboxID"], "X-Access-Token": box["envdAccessToken"], "Content-Type": "application/connect+json",
               "Connect-Timeout-Ms": "60000"}
    answer = post("/process.Process/Start", struct.pack(">BI", 0, len(message)) + message, headers)
    return "ok" if b'"exit status 0"' in answer else answer[-150:].decode(errors="replace")


def first_command(box: dict | None) -> tuple[float, str]:
    began = time.time()
    outcome = run(box, "test -e /tmp/up") if box else run(create(), "true")
    return time.time() - began, outcome


mode, count, nodes, workers, memory = sys.argv[1:]
folder = tempfile.mkdtemp()
up = subprocess.Popen(["bin/torpor", "up", "--dir", folder + "/d", "--port", "0", "--nodes", nodes, "--workers", workers, "--node-memory", memory,
                       "--deny-egress", "0.0.0.0/0,::/0"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
try:
    while not os.path.exists(folder + "/d/cluster.json") and up.poll() is None:
        time.sleep(0.1)
    with open(folder + "/d/cluster.json") as file:
        cluster = json.load(file)
    subprocess.run(["bin/torpor", "template", "create", "box", "--rootfs", "build/rootfs.tar", "--agent", "--warm"], check=True,
                   capture_output=True, env={"TORPOR_URL": cluster["routers"][0], "TORPOR_TOKEN": cluster["token"]})
    source, boxes = create(), [None] * int(count)
    run(source, "true")
    if mode != "creates":
        run(source, f'setsid python3 -c "{SERVER}" >/dev/null 2>&1 & until test -e /tmp/up; do sleep 0.1; done')
        boxes = [fork["sandbox"] for _ in range(int(count) // 10) for fork in manage(f"/sandboxes/{source['sandboxID']}/fork", count=10, timeout=900)]
    time.sleep(2)
    with ThreadPoolExecutor(len(boxes)) as pool:
        times, outcomes = zip(*sorted(pool.map(first_command, boxes)))
    print(*sys.argv[1:], f"first {times[0]:.2f} s, p50 {times[len(times) // 2]:.2f}, p99 {times[len(times) * 99 // 100 - 1]:.2f}",
          Counter(outcomes).most_common(3), flush=True)
    time.sleep(40 if mode == "idle" else 0)
finally:
    up.terminate()
    up.wait()
    shutil.rmtree(folder)
