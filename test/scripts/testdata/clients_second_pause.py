#!/usr/bin/env python3
"""Fails if an E2B pause that is refused with 409, because the sandbox is paused already, destroys the memory that the first pause saved.

With the argument "control" the second pause asks to keep the memory too.
"""
import json
import sys

sys.dont_write_bytecode = True
from promises_rig import Cluster

with Cluster(nodes=1) as cluster:
    sandbox, inside = cluster.make_sandbox()
    key = {"X-API-Key": cluster.token}
    stream, pid = cluster.run(inside, "sleep", "1000")
    stream.close()
    assert cluster.call("POST", f"/sandboxes/{sandbox}/pause", {"memory": True}, key)[0] == 204
    status, _, text = cluster.call("POST", f"/sandboxes/{sandbox}/pause", {"memory": "control" in sys.argv}, key)
    assert cluster.call("POST", f"/sandboxes/{sandbox}/connect", {"timeout": 900}, key)[0] == 201
    listed, _, body = cluster.call("POST", "/process.Process/List", {}, inside)
    assert listed == 200, body
    left = [process["pid"] for process in json.loads(body)["processes"]]
    print(f"The second pause got {status} {text.strip()}. Process {pid} was saved by the first, and the sandbox now has {left}.")
sys.exit(status == 409 and pid not in left)
