"""The registry is emptied for a rebuild, and a node and three store servers start on empty folders before anybody has run that.

With "prevented", the first cluster's store servers run all along. With "founded" they are down, so nothing shows that they exist,
and the operator then founds a second cluster with a new join file.
"""
from deployed import *

deploy()
create("first", 1)
nodes[0].stop()
founded = sys.argv[1] == "founded"
first = list(stores)
for p in members + (first if founded else []):
    p.stop(signal.SIGKILL)
for p in members + nodes:
    p.wipe()
added = [add_store(f"s{i}", f"m{i}", f"127.0.0.{i}") for i in (5, 6, 7)]
for p in members + added + nodes:
    p.start()

assert until(lambda: nodes[0].process.poll() is not None or call("GET", "first")[0] != 0, 120), "the node neither serves nor stops"
assert nodes[0].process.poll() is not None, "a second cluster serves"
assert "torpor registry rebuild" in open(nodes[0].folder + ".log").readlines()[-1]
assert "torpor registry rebuild" in torpor("cluster", "init", *JOIN, check=False).stderr, "a script that is run again founds a cluster"

if founded:
    os.rename("join", "join.first")
    with open("join", "w") as f:
        f.writelines(f"store s{i} 127.0.0.{i}\n" for i in (5, 6, 7))
    torpor("cluster", "init", *JOIN)
    nodes[0].start()
    assert until(lambda: call("GET", "first")[0] == 404, 120), "no second cluster was founded"
    nodes[0].stop()
    os.rename("join.first", "join")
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

for p in added:
    assert until(lambda: os.path.exists(p.folder + "/enrolled"), 120)
    torpor("store", "await", "--dir", p.folder, *SECRET)
torpor(*REBUILD)
nodes[0].start()
ready()
assert call("GET", "first/http/fill/0", Torpor_Durable="true", Torpor_Wait="1m")[0] == 200
