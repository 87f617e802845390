"""After a rebuild, actors are made, and then deleted while one store server restarts."""
from deployed import *


def mib_stored():
    return sum(os.path.getsize(f"{s.folder}/volumes/{volume}.dat") for s in stores for volume in range(1, 129)) >> 20


deploy("--hurry")
nodes[0].stop()
torpor(*REBUILD, "--servers-from", nodes[0].folder, "--force")
nodes[0].start()
ready()
before = mib_stored()
for name in "abcd":
    create(name, 20)
    call("POST", name + "/pause")
stores[0].stop()
for name in "abcd":
    assert call("DELETE", name)[0] == 204
time.sleep(6)
stores[0].start()
ready()
assert until(lambda: mib_stored() < before + 20, 45), f"{mib_stored() - before} MiB were not freed"
