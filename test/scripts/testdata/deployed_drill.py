"""The backups of three of the four store servers are restored on other machines, as a drill, while the real cluster goes on.

The drill has members and store servers of its own, and none of its commands is given an address of the real cluster.
The operator does only what the errors tell them to. With the argument "control", the fourth server's backup is restored too.
"""
from deployed import *

deploy()
create("old")
for p in nodes + stores:
    p.stop()
for s in stores:
    subprocess.run(["cp", "-a", s.folder, s.folder + "-copy"], check=True)
left_out = max(stores, key=lambda s: os.path.getsize(s.folder + "/volumes/129.dat"))  # That volume holds the catalog.
for p in stores + nodes:
    p.start()
ready()
names = [f"new{i}" for i in range(8)]
for name in names:
    create(name, 1)
    assert call("POST", name + "/pause?drop=true")[0] == 200

join = ["--join", "127.0.1.1,127.0.1.2,127.0.1.3", *SECRET]
restored = [i for i, s in enumerate(stores, 1) if s is not left_out or "control" in sys.argv]
drill = [Process(f"r{i}", "registry", "--members", "r1=127.0.1.1,r2=127.0.1.2,r3=127.0.1.3", *SECRET) for i in (1, 2, 3)]
drill += [Process(f"s{i}", "store", "--machine", f"drill{i}", "--host", f"127.0.1.{i}", *join) for i in restored]
members += drill  # So they are stopped at the end.
for p in drill:
    p.folder += "-copy"
    p.start()
for p in drill[3:]:
    assert until(lambda: "127.0.1." in open(p.folder + "/enrolled").read(), 60)
    torpor("store", "await", "--dir", p.folder, *SECRET)
flags = ["--servers", ",".join(f"127.0.1.{i}" for i in restored)]
for _ in range(2):
    done = torpor("registry", "rebuild", *join, *flags, check=False)
    print("the drill's rebuild:", done.stdout, done.stderr)
    if "left alone: " + left_out.name in done.stderr:
        flags += ["--without", left_out.name]
    elif "run the rebuild again" not in done.stderr:
        break
assert done.returncode == 0, "the drill's registry cannot be rebuilt"

# The drill's node writes the catalog, and saves an actor, on whatever servers its registry lists.
drill.insert(0, Process("n1-drill", "node", "--machine", "drill1", "--host", "127.0.1.1", "--listen", "127.0.1.1:7420", *join, "--workers", "1",
                        "--node-memory", "2GiB", "--node-cache", "200MiB", "--deny-egress", "0.0.0.0/0,::/0"))
members.append(drill[0])
drill[0].start()
drill_saves = lambda: call("GET", "old/http/fill/1", host="127.0.1.1", Torpor_Durable="true", Torpor_Wait="20s")[0] == 200
assert until(drill_saves, 90), "the drill does not serve: " + open(drill[0].folder + ".log").read()[-3000:]

node = nodes[0]
print("a request to the real cluster:", call("GET", "old/http/fill/1", Torpor_Durable="true", Torpor_Wait="20s")[0])
stopped = until(lambda: node.process.poll() is not None, 10)
if stopped:
    node.start()
    until(lambda: node.process.poll() is not None, 15)
    print("the real node says:", open(node.folder + ".log").readlines()[-1])
    done = torpor(*REBUILD, "--servers-from", node.folder, check=False)
    print("the real cluster's rebuild:", done.stdout, done.stderr)
    node.start()
print(torpor("ready", "--wait", "30s", check=False).stdout)
print("after the drill's start:", {name: call("GET", name + "/http/fill/0", Torpor_Wait="3s")[0] for name in names})
later = [f"later{i}" for i in range(8)]
for name in later:
    create(name, 1)
    assert call("POST", name + "/pause?drop=true")[0] == 200

# The drill is over, and its machines are given back.
for p in drill:
    p.stop()
    p.wipe()
print(torpor("store", "check", *JOIN, "--copies", "1", check=False).stdout[-2000:])
answers = {name: call("GET", name + "/http/fill/0", Torpor_Wait="1m")[0] for name in later}
print("after its end:", answers)
assert set(answers.values()) == {200}, "the real cluster has saved its actors on the drill's servers"
assert not stopped, "the drill has stopped the real cluster"
