"""A store server moves while the node is stopped, and the members are then copied. Later it moves again, and the members are put back.

With the argument "control", the node runs for a moment before the copy is made.
"""
from deployed import *

deploy(template=False)
node, s = nodes[0], stores[3]


def move(host):
    s.stop()
    s.args = ("store", "--machine", "m4", "--host", host, *JOIN)
    s.start()
    assert until(lambda: host in open(s.folder + "/enrolled").read(), 60)


node.stop()
move("127.0.0.14")
if "control" in sys.argv:
    node.start()
    ready()
    node.stop()
for p in members:
    p.stop(signal.SIGKILL)
for p in members:
    subprocess.run(["cp", "-a", p.folder, p.folder + ".snapshot"], check=True)
for p in members + [node]:
    p.start()
ready()
move("127.0.0.24")
ready()
node.stop()
for p in members:
    p.stop(signal.SIGKILL)
for p in members:
    p.wipe()
    os.rename(p.folder + ".snapshot", p.folder)
    p.start()
torpor(*REBUILD, "--servers-from", node.folder)
node.start()
ready()
