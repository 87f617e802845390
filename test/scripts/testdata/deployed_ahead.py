"""A rebuild accepts the loss of the store servers that have the end of the catalog, and they then return."""
import glob

from deployed import *


def await_stores(servers):
    for p in servers:
        assert until(lambda: os.path.exists(p.folder + "/enrolled"), 120)
        torpor("store", "await", "--dir", p.folder, *SECRET)


def indexes(servers):
    return {path: open(path, "rb").read() for p in servers for path in glob.glob(p.folder + "/volumes/*.idx")}


deploy(template=False)
node, older = nodes[0], list(stores)
for p in [node] + older:
    p.stop()
    subprocess.run(["cp", "-a", p.folder, p.folder + ".snapshot"], check=True)

# The catalog prefers these three names to all the first four.
newer = [add_store(f"s{i}", f"m{i}", f"127.0.0.{i}") for i in (8, 20, 22)]
for p in stores:
    p.start()
await_stores(stores)
node.start()
ready()
torpor("token", "create", "--read")
for p in [node] + stores + members:
    p.stop()

for p in [node] + older + members:
    p.wipe()
for p in [node] + older:
    os.rename(p.folder + ".snapshot", p.folder)
for p in members + older:
    p.start()
await_stores(older)
os.remove("join")
torpor("registry", "rebuild", *JOIN, "--servers-from", node.folder, "--accept-loss")
node.start()
ready()

before = indexes(newer)
for p in newer:
    p.start()
named = lambda: [p for p in newer if f"store {p.name}: it has a part of the catalog" in torpor("ready", check=False).stderr]
assert until(lambda: named() == newer, 120), "nothing says that the rebuild has lost confirmed work"
assert not ready(check=False, wait="0s")
for p in newer:
    p.stop()
assert indexes(newer) == before, "the servers that returned have been changed"
ready()
