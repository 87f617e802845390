"""Two members of `torpor up` have lost their folders, and the cluster's folder has a new path, as after a restore to another disk.

With the argument "control", the path stays the same.
"""
from powerlib import *


def scene():
    a = TMP + "/a"
    b = a if "control" in sys.argv else TMP + "/b"
    one = Server(a, "--nodes", "2")
    assert one.up, one.output()
    one.stop()
    for member in ("registry-1", "registry-2"):
        shutil.rmtree(f"{a}/{member}")
    os.rename(a, b)
    if not Server(b, wait=False).wait(180):  # This start has three rounds of store servers.
        return "the cluster does not start: " + open(b + "/store-1/log").readlines()[-1]


main(scene)
