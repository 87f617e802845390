"""A guest that starts from memory which has run before is seeded again, so OpenSSL never repeats.

A stopped cluster's folder is copied. The cluster runs, and the guest draws a key. Then the copy is put back, and the guest draws
another.
--restore restores one backup twice instead, as a drill and then in earnest. --control goes back by a rewind.
"""

import os
import shutil
import signal
import subprocess
import sys

from rigs.deployed import Cluster
from rigs.script import CONTROL, main

DRAW = "import ssl; out = ssl.RAND_bytes(16).hex()"


def test():
    c = Cluster()
    c.alone()
    c.template()
    c.create("a", DRAW)
    folder = c.nodes[0].folder
    keys = []
    if CONTROL:
        c.must("POST", "a/snapshot", {"name": "snap"})
        keys.append(c.must("POST", "a/http/", DRAW))
        c.must("POST", "a/rewind", {"snapshot": "snap"})
        keys.append(c.must("POST", "a/http/", DRAW))
    elif "--restore" in sys.argv:
        c.torpor("backup", "create", c.folder + "/backups", *c.where)
        c.nodes[0].stop(signal.SIGTERM)
        for name in "drill", "earnest":
            c.torpor("backup", "restore", c.folder + "/backups", "--dir", f"{c.folder}/{name}", *c.secret)
            up = c.up(name)
            keys.append(c.must("POST", "a/http/", DRAW))
            up.terminate()
            up.wait()
    else:
        c.restart(meanwhile=lambda: subprocess.run(["cp", "-a", folder, folder + ".copy"], check=True))
        keys.append(c.must("POST", "a/http/", DRAW))
        c.restart(meanwhile=lambda: (shutil.rmtree(folder), os.rename(folder + ".copy", folder)))
        keys.append(c.must("POST", "a/http/", DRAW))
    drawn = [k.json["out"] for k in keys]
    return drawn[0] != drawn[1], f"OpenSSL drew {drawn}, under the counts of rollbacks {[k.rollbacks for k in keys]}"


main(test)
