"""The only two nodes are drained at once, without --force. With the argument "control", they are drained in turn."""
from concurrent.futures import ThreadPoolExecutor

from deployed import *

deploy(template=False)
nodes.append(Process("n2", "node", "--machine", "m2", "--host", "127.0.0.2", "--listen", "127.0.0.2:7420", *JOIN, "--workers", "2",
                     "--node-memory", "2GiB", "--node-cache", "200MiB", "--deny-egress", "0.0.0.0/0,::/0"))
nodes[1].start()


def drain(node):
    done = torpor("node", "drain", node.name, check=False)
    time.sleep(0.5)
    return done.returncode == 0


both = 0
for _ in range(10):
    ready()
    time.sleep(0.5)
    both += all(list(ThreadPoolExecutor(1 if "control" in sys.argv else 2).map(drain, nodes)))
    for node in nodes:
        torpor("node", "undrain", node.name)
assert both == 0, f"in {both} of 10 rounds, the last node that served was drained without --force"
