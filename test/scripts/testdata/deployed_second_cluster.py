"""The registry is emptied for a rebuild, and a node and three store servers start on empty folders before anybody has run that.

With "prevented", the first cluster's store servers run all along. With "founded" they are down, so nothing shows that they exist.
"""
from deployed import *

deploy()
create("first", 1)
nodes[0].stop()
shutil.copytree(nodes[0].folder, "roster", ignore=lambda _, names: set(names) - {"store-servers.json"})
founded = sys.argv[1] == "founded"
first = list(stores)
for p in members + (first if founded else []):
    p.stop(signal.SIGKILL)
for p in members + nodes:
    p.wipe()
added = [Process(f"s{i}", "store", "--machine", f"m{i}", "--host", f"127.0.0.{i}", *JOIN) for i in (5, 6, 7)]
stores.extend(added)
for p in members + added + nodes:
    p.start()
REBUILD = ["registry", "rebuild", *JOIN, "--servers-from", "roster"]

if founded:
    assert until(lambda: call("GET", "first")[0] == 404, 120), "no second cluster was founded"
    nodes[0].stop()
    for p in first:
        p.start()
    for p in first:
        torpor("store", "await", "--dir", p.folder, *SECRET)
    forced = torpor(*REBUILD, "--force", "--accept-loss", check=False)
    assert "s5, s6, s7" in forced.stderr and forced.returncode != 0, "the rebuild did not name the second cluster: " + forced.stderr
    for p in members + added:
        p.stop()
        p.wipe()
    for p in members + added:
        p.start()
else:
    assert until(lambda: nodes[0].process.poll() is not None or call("GET", "first")[0] != 0, 120), "the node neither serves nor stops"
    assert nodes[0].process.poll() is not None, "a second cluster serves"
    # A server announces its data and its list apart, and the error names the sign that the node has met first.
    _, advice = open(nodes[0].folder + ".log").read().rsplit("so the registry has been emptied", 1)
    assert "torpor registry rebuild" in advice

for p in added:
    assert until(lambda: os.path.exists(p.folder + "/enrolled"), 120)
    torpor("store", "await", "--dir", p.folder, *SECRET)
torpor(*REBUILD)
nodes[0].start()
ready()
assert call("GET", "first/http/fill/0", Torpor_Durable="true", Torpor_Wait="1m")[0] == 200
