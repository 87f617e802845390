"""A node is frozen in the middle of a save, and thaws once the store servers that it knows have been replaced.

With the argument "control", servers are added, and none is retired.
"""
from concurrent.futures import ThreadPoolExecutor

from deployed import *

deploy()
frozen = Process("n2", "node", "--machine", "m2", "--host", "127.0.0.2", "--listen", "127.0.0.2:7420", *JOIN, "--workers", "2",
                 "--node-memory", "2GiB", "--node-cache", "200MiB", "--deny-egress", "0.0.0.0/0,::/0")
nodes.append(frozen)
frozen.start()
ready()
create("a")
assert call("POST", "a/resume?node=n2", Torpor_Wait="1m")[0] == 200
stored = metric("torpor_store_stored_bytes_total", "127.0.0.2")
assert call("GET", "a/http/fill/100", Torpor_Wait="1m")[0] == 200

# The pause goes through the frozen node, because another router would give the actor up.
pause = http.client.HTTPConnection("127.0.0.2:7420")
pause.request("POST", "/v1/actors/a/pause", headers={"Authorization": "Bearer " + os.environ["TORPOR_TOKEN"]})
while metric("torpor_store_stored_bytes_total", "127.0.0.2") == stored:
    time.sleep(0.005)
frozen.process.send_signal(signal.SIGSTOP)

old = [] if "control" in sys.argv else stores[:]
for i in (5, 6, 7):
    add_store(f"s{i}", f"m{i}", f"127.0.0.{i}")
    stores[-1].start()
assert until(lambda: all(os.path.exists(s.folder + "/enrolled") for s in stores), 120)
list(ThreadPoolExecutor().map(lambda s: torpor("store", "retire", s.name, *JOIN), old))
time.sleep(6)  # The node's lease runs out in the control too.

frozen.process.send_signal(signal.SIGCONT)
ready()
assert until(lambda: call("POST", "a/pause?drop=true", Torpor_Wait="1m")[0] == 200, 60)
assert until(lambda: torpor("store", "check", *JOIN, check=False).returncode == 0, 15), torpor("store", "check", *JOIN, check=False).stdout
