"""The registry is rebuilt on a machine that was put back from a snapshot, and the store has grown since that was taken.

With the argument "control", the rebuild is given the present list of store servers.
"""
from deployed import *

deploy()
shutil.copy("join", "join.snapshot")
create("a")
call("POST", "a/pause?drop=true")
node, server = nodes[0], stores[2]  # Of the first four servers, s3 is the first to hold the catalog.
for p in (node, server):
    p.stop()
    subprocess.run(["cp", "-a", p.folder, p.folder + ".snapshot"], check=True)

# The catalog prefers these three names to all the first four.
for i in (8, 20, 22):
    add_store(f"s{i}", f"m{i}", f"127.0.0.{i}")
for p in [server, node] + stores[4:]:
    p.start()
assert until(lambda: "s8" in (listed := torpor("ready", check=False).stdout) and "s20" in listed and "s22" in listed, 120)
ready()
trimmed = None
while trimmed != (trimmed := metric("torpor_repair_trimmed_total")) or metric("torpor_repair_unsettled_packs"):
    time.sleep(12)  # Repair is moving the catalog to the new servers.
create("b")

for p in [node, server] + members:
    p.stop(signal.SIGKILL if p in members else signal.SIGTERM)
for p in [server] + members:
    p.wipe()
os.rename(server.folder + ".snapshot", server.folder)
for p in [server] + members:
    p.start()
torpor("store", "await", "--dir", server.folder, *SECRET)
# The list in the node's present folder stands for that of a node on any other machine.
# The join file is the old one too, so only the servers can tell of the newer ones.
os.rename("join.snapshot", "join")
rebuild = lambda folder: torpor(*REBUILD, "--servers-from", folder, check=False).returncode == 0
if "control" in sys.argv or not rebuild(node.folder + ".snapshot"):
    assert rebuild(node.folder)
node.start()
until(lambda: node.process.poll() is not None or ready(check=False, wait="1s"), 120)
if node.process.poll() is not None:  # The node may refuse that rebuild, if a second one then mends it.
    assert rebuild(node.folder)
    node.start()
    ready()
assert call("GET", "b")[0] == 200, "the rebuild has lost an actor that was saved"
