#!/usr/bin/env python3
"""Shows two faults of timers.

together N: fails if the last of N timers that are due at once is over 1 s late.
paused:     fails if an E2B sandbox gets its timer's call while it is paused, or does not get it afterwards.
"""
import json
import sys
import time

sys.dont_write_bytecode = True
from promises_rig import Cluster, wait_until

# A PUT sets the timers in its body. A GET says how long after the PUT each call came.
GUEST = '''
import json, time
from http.server import BaseHTTPRequestHandler, HTTPServer
calls = []
class Handler(BaseHTTPRequestHandler):
    def answer(self, body=b"", timers=""):
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        if timers:
            self.send_header("Torpor-Timer", timers)
        self.end_headers()
        self.wfile.write(body)
    def do_PUT(self):
        global began
        began = time.time()
        calls.clear()
        self.answer(timers=self.rfile.read(int(self.headers["Content-Length"])).decode())
    def do_POST(self):
        calls.append(round(time.time() - began, 1))
        self.answer()
    def do_GET(self):
        self.answer(json.dumps(calls).encode())
HTTPServer(("", 8080), Handler).serve_forever()
'''


def together(cluster, count):
    cluster.torpor("template", "create", "guest", "--rootfs", "build/rootfs.tar", "--", "python3", "-c", GUEST)
    cluster.torpor("actor", "create", "a", "--template", "guest")
    assert cluster.call("PUT", "/v1/actors/a/http/", ", ".join(f"t{i}=2s" for i in range(count)))[0] == 200
    assert wait_until(lambda: not json.loads(cluster.call("GET", "/v1/actors/a/timers")[2])["timers"], 120)
    late = max(json.loads(cluster.call("GET", "/v1/actors/a/http/")[2])) - 2
    print(f"The last of {count} timers was {late:.1f} s late.")
    return late > 1


def paused(cluster):
    sandbox, inside = cluster.make_sandbox("--", "python3", "-c", GUEST)
    port = {**inside, "E2b-Sandbox-Port": "8080"}
    key = {"X-API-Key": cluster.token}
    # A call that set out before the pause shows nothing, so a machine that is too slow for one delay gets the next.
    for delay in (4, 12, 36):
        began = time.time()
        assert cluster.call("PUT", "/", f"t={delay}s", port)[0] == 200
        assert cluster.call("POST", f"/sandboxes/{sandbox}/pause", {}, key)[0] == 204
        in_time = time.time() - began < delay
        time.sleep(delay + 4 if in_time else 0)
        assert cluster.call("POST", f"/sandboxes/{sandbox}/connect", {"timeout": 900}, key)[0] == 201
        assert wait_until(lambda: json.loads(cluster.call("GET", "/", headers=port)[2]), 60), "the timer was lost"
        calls = json.loads(cluster.call("GET", "/", headers=port)[2])
        if in_time:
            print(f"The sandbox was paused for {delay + 4} s, and got calls after these seconds: {calls}")
            return any(at < delay + 4 for at in calls)
    raise AssertionError("no pause came before its timer was due")


with Cluster(nodes=1) as running:
    failed = paused(running) if sys.argv[1] == "paused" else together(running, int(sys.argv[2]))
sys.exit(failed)
