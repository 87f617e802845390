"""The disks of three store servers are replaced in turn, each as soon as `torpor ready` allows."""
from deployed import *

deploy()
create("a", 100)
call("POST", "a/pause?drop=true")
for server in stores[:3]:
    ready()
    server.stop()
    server.wipe()
    server.start()
ready()
assert until(lambda: torpor("store", "check", *JOIN, check=False).returncode == 0, 30), "the store has lost packs"
