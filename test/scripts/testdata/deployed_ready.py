"""The disks of three store servers are replaced in turn, each as soon as `torpor ready` allows.

With the argument "renamed", each comes back at its address under a new name, which sorts before or after the old one.
The old name is then retired.
"""
from deployed import *

deploy()
create("a", 100)
call("POST", "a/pause?drop=true")
for server, new_name in zip(stores, ("t1", "a2", "t3")):
    ready()
    server.stop()
    server.wipe()
    old_name = server.name
    if "renamed" in sys.argv:
        server.name = new_name
    server.start()
    if "renamed" in sys.argv:
        assert until(lambda: os.path.exists(server.folder + "/enrolled"), 120)
        assert not ready(check=False, wait="0s"), f"`torpor ready` passed while {old_name} was still listed"
        torpor("store", "retire", old_name, *JOIN)
ready()
assert until(lambda: torpor("store", "check", *JOIN, check=False).returncode == 0, 30), "the store has lost packs"
