"""The store servers move to other addresses while the nodes are stopped, and the registry is lost before a node has started.

With the argument "control", they move only after the registry has been lost.
"""
from deployed import *

deploy()
create("a")
for p in nodes + stores:
    p.stop()
for i, s in enumerate(stores, 1):
    s.args = ("store", "--machine", f"m{i}", "--host", f"127.0.1.{i}", *JOIN)


def start_stores():
    for s in stores:
        s.start()
    for s in stores:
        assert until(lambda: "127.0.1." in open(s.folder + "/enrolled").read(), 60)
        torpor("store", "await", "--dir", s.folder, *SECRET)


if "control" not in sys.argv:
    start_stores()
for p in stores + members:
    p.stop()
for p in members:
    p.wipe()
    p.start()
start_stores()
for _ in range(2):
    done = torpor("registry", "rebuild", *JOIN, "--servers", ",".join(f"127.0.1.{i}" for i in (1, 2, 3, 4)), check=False)
    print(done.stdout, done.stderr[-500:])
    if done.returncode == 0:
        break
assert done.returncode == 0, "the store and the secret do not bring the cluster back"
nodes[0].start()
ready()
assert call("GET", "a/http/fill/0")[0] == 200

# The servers move back, but one is down at the next rebuild. It must be listed again once it returns.
for p in nodes + stores + members:
    p.stop()
for i, s in enumerate(stores[:3], 1):
    s.args = ("store", "--machine", f"m{i}", "--host", f"127.0.0.{i}", *JOIN)
for p in members:
    p.wipe()
for p in members + stores[:3]:
    p.start()
for s in stores[:3]:
    assert until(lambda: "127.0.0." in open(s.folder + "/enrolled").read(), 60)
    torpor("store", "await", "--dir", s.folder, *SECRET)
torpor(*REBUILD, "--servers-from", nodes[0].folder, "--without", "s4")
stores[3].start()
nodes[0].start()
ready()
assert until(lambda: "127.0.1.4" in open(nodes[0].folder + "/store-servers.json").read(), 60)
