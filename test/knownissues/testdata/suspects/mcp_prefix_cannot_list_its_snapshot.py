#!/usr/bin/env python3
"""SUS-7. With a token for a prefix, as docs/mcp.md makes it, `list_templates` must show the agent's own snapshot.

The control's token is a tenant's."""
import json
import subprocess

from rig import CONTROL, TORPOR, Cluster, cleanups, main, need


def test():
    c = Cluster()
    c.alone()
    c.agent_template()
    if CONTROL:
        c.torpor("template", "share", "box", "--pages")
        c.torpor("tenant", "create", "agent")
    token = c.torpor("token", "create", *(["--tenant", "agent"] if CONTROL else ["--prefix", "agent-"])).stdout.strip()
    server = subprocess.Popen([TORPOR, "mcp"], env=dict(c.env, TORPOR_TOKEN=token), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    cleanups.append(server.kill)

    def send(method, **fields):
        print(json.dumps({"jsonrpc": "2.0", "method": method, **fields}), file=server.stdin, flush=True)
        return "id" in fields and json.loads(server.stdout.readline())["result"]

    def use(tool, **arguments):
        return send("tools/call", id=tool, params={"name": tool, "arguments": arguments})

    send("initialize", id=0, params={"protocolVersion": "2025-06-18", "capabilities": {}, "clientInfo": {"name": "test", "version": "1"}})
    send("notifications/initialized")
    need(not use("create_sandbox", id="agent-1", template="box").get("isError"), "no sandbox")
    need(not use("snapshot_sandbox", id="agent-1", snapshot="agent-s").get("isError"), "no snapshot")
    listed = use("list_templates")
    text = listed["content"][0]["text"]
    return not listed.get("isError") and "agent-s" in text, f"list_templates gave {text!r:.300}"


main(test)
