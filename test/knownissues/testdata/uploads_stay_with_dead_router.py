"""A command goes round a failed router if TORPOR_ROUTERS lists the others.

The node of TORPOR_URL is stopped in order, and then each of some commands is run. --control stops no node.
"""

import os
import signal

from rigs.deployed import Cluster
from rigs.script import CONTROL, ROOT, main, need, say


def test():
    c = Cluster()
    c.deploy(nodes=2)
    c.env["TORPOR_ROUTERS"] = "http://127.0.0.1:7420,http://127.0.0.2:7420"
    c.agent_template()
    os.mkdir(c.folder + "/app")
    with open(c.folder + "/app/Dockerfile", "w") as f:
        f.write("FROM box\nCOPY Dockerfile /\n")
    if not CONTROL:
        c.nodes[0].stop(signal.SIGTERM)
    failed = []
    for line in [
        "status",
        "ready",
        "actor create a --template box",
        "actor exec a -- true",
        f"actor cp {c.folder}/app a:/tmp",
        "actor pause a",
        "actor resume a",
        "actor prefetch a",
        "actor fork a b",
        "actor snapshot a snap",
        "actor rewind a snap",
        "actor reboot a",
        "actor label a k=v",
        "actor limit a --memory 512MiB",
        "actor logs a",
        f"actor export a {c.folder}/a.actor",
        f"actor import c {c.folder}/a.actor",
        "actor delete b",
        "token create --read",
        "tenant create acme",
        "tenant set acme --actors 5",
        "tenant delete acme",
        "template share box",
        "node undrain node2",
        f"template create other --rootfs {ROOT}/build/python.tar --agent",
        f"template build app {c.folder}/app",
        "template delete snap",
    ]:
        done = c.torpor(*line.split(), check=False)
        if done.returncode:
            say(" ".join(line.split()[:2]), "exits with", done.returncode, done.stderr.strip()[-300:])
            need("connection refused" in done.stderr, "a command failed for another reason")
            failed.append(" ".join(line.split()[:2]))
    return not failed, f"these commands did not go round the router: {failed}"


main(test)
