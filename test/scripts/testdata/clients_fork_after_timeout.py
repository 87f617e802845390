#!/usr/bin/env python3
"""Fails if a fork or a snapshot of an E2B sandbox has the processes that its timeout, with keepMemory: false, was to end."""
import json
import sys

sys.dont_write_bytecode = True
from promises_rig import Cluster, wait_until

with Cluster(nodes=1) as cluster:
    first, _ = cluster.make_sandbox()
    key = {"X-API-Key": cluster.token, "Torpor-Wait": "2m"}

    def must(method, path, body=b"", headers=key):
        status, _, text = cluster.call(method, path, body, headers)
        assert 200 <= status < 300, (path, status, text)
        return text

    def inside(box):
        return {"E2b-Sandbox-Id": box["sandboxID"], "E2b-Sandbox-Port": "49983", "X-Access-Token": box["envdAccessToken"],
                "Content-Type": "application/json", "Torpor-Wait": "2m"}

    def create(template, **options):
        return json.loads(must("POST", "/sandboxes", {"templateID": template, "timeout": 900, **options}))

    def fork(path):
        return json.loads(must("POST", path + "/fork", {"timeout": 900}))[0]["sandbox"]

    def clone(path):
        return create(json.loads(must("POST", path + "/snapshots", {}))["snapshotID"])

    template = json.loads(must("GET", "/sandboxes/" + first))["templateID"]
    kept = []
    for copy in (fork, clone):
        source = create(template, autoPause=True, autoPauseMemory=False, envVars={"COLOUR": "green"})
        path = "/sandboxes/" + source["sandboxID"]
        must("POST", "/files?path=/tmp/note", b"kept", {**inside(source), "Content-Type": "application/octet-stream"})
        stream, pid = cluster.run(inside(source), "sleep", "1000")
        stream.close()
        must("POST", path + "/timeout", {"timeout": 1})
        assert wait_until(lambda: json.loads(must("GET", path))["state"] == "paused", 60)
        made = copy(path)
        left = [process["pid"] for process in json.loads(must("POST", "/process.Process/List", {}, inside(made)))["processes"]]
        print(f"The source had process {pid}, and its {copy.__name__} has {left}.")
        kept += left
        assert must("GET", "/files?path=/tmp/note", b"", inside(made)) == "kept"
        assert "green" in must("GET", "/envs", b"", inside(made))
        must("POST", path + "/connect", {"timeout": 900})
        assert must("GET", "/files?path=/tmp/note", b"", inside(source)) == "kept"
sys.exit(bool(kept))
