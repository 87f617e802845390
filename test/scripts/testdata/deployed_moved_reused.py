"""The members are put back from before one store server moved, and another was given its old address.

The rebuild is given the present address of every server. With the argument "control", the new server has an address of its own.
"""
from deployed import *

deploy(template=False)
for p in nodes + members:
    p.stop()
for p in members:
    subprocess.run(["cp", "-a", p.folder, p.folder + "-copy"], check=True)
for p in members + nodes:
    p.start()
ready()

stores[3].stop()
stores[3].args = ("store", "--machine", "m4", "--host", "127.0.1.4", *JOIN)
stores[3].start()
assert until(lambda: "127.0.1.4" in open(stores[3].folder + "/enrolled").read(), 60)
want = {"s1": "127.0.0.1", "s2": "127.0.0.2", "s3": "127.0.0.3", "s4": "127.0.1.4", "s5": "127.0.0.5" if "control" in sys.argv else "127.0.0.4"}
add_store("s5", "m5", want["s5"])
stores[4].start()
note = stores[4].folder + "/volumes/0.servers"
assert until(lambda: os.path.exists(note) and '"s5"' in open(note).read(), 60)
ready()
torpor("token", "create", "--read")  # Its answer waits for the catalog.

for p in nodes + members:
    p.stop()
for p in members:
    p.wipe()
    os.rename(p.folder + "-copy", p.folder)
    p.start()
torpor("registry", "rebuild", *JOIN, "--servers", ",".join(sorted(want.values())))
os.remove(nodes[0].folder + "/store-servers.json")
nodes[0].start()
assert until(lambda: os.path.exists(nodes[0].folder + "/store-servers.json"), 60)
listed = {s["Name"]: s["Addr"].split(":")[0] for s in json.load(open(nodes[0].folder + "/store-servers.json"))["Servers"]}
assert listed == want, listed
ready()
