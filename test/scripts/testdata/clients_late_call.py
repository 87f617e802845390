#!/usr/bin/env python3
"""Fails if a request whose body is still on its way at an E2B pause makes the paused sandbox run again.

The argument is "upload", for a file that goes to the guest agent, or "port", for a request to a server in the sandbox.
The rest of the body comes after the pause. With the further argument "control" it comes before the pause.
"""
import http.client
import json
import sys
import time

sys.dont_write_bytecode = True
from promises_rig import Cluster, wait_until

WATCHED = 3  # A sandbox that the request had woken would tick in this time.
TICKER = '''
import http.server, threading, time
class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_response(204)
        self.end_headers()
    def log_message(self, *_):
        pass
threading.Thread(target=http.server.HTTPServer(("", 3000), Handler).serve_forever).start()
while True:
    with open("/tmp/ticks", "a") as file:
        print(time.time(), file=file)
    time.sleep(1)
'''

with Cluster(nodes=1) as cluster:
    sandbox, inside = cluster.make_sandbox()
    key = {"X-API-Key": cluster.token}
    stream, _ = cluster.run(inside, "python3", "-c", TICKER)
    stream.close()
    assert wait_until(lambda: cluster.call("GET", "/files?path=/tmp/ticks", headers=inside)[0] == 200, 60)

    headers = {**inside, "Content-Type": "application/octet-stream", "Content-Length": "2000"}
    path = "/files?path=/tmp/late"
    if sys.argv[1] == "port":
        headers["E2b-Sandbox-Port"] = "3000"
        path = "/"
    connection = http.client.HTTPConnection(cluster.routers[0].removeprefix("http://"), timeout=90)
    connection.request("POST", path, bytes(1000), headers)

    def finish():
        connection.send(bytes(1000))
        return connection.getresponse().status

    time.sleep(1)
    status = finish() if "control" in sys.argv else None
    assert cluster.call("POST", f"/sandboxes/{sandbox}/pause", {}, key)[0] == 204
    paused = time.time()
    status = status or finish()
    time.sleep(WATCHED)
    state = json.loads(cluster.call("GET", f"/sandboxes/{sandbox}", headers=key)[2])["state"]
    resumed = time.time()
    assert cluster.call("POST", f"/sandboxes/{sandbox}/connect", {"timeout": 900}, key)[0] == 201
    ticks = [float(at) - paused for at in cluster.call("GET", "/files?path=/tmp/ticks", headers=inside)[2].split() if paused < float(at) < resumed]
    print(f"The request got {status}. The sandbox was {state} for {resumed - paused:.0f} s,",
          f"and ran for {len(ticks)} s of them, until second {max(ticks, default=0):.0f}.")
sys.exit(bool(ticks) or (status == 502) == ("control" in sys.argv))
