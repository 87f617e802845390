"""`backup prune --keep N` keeps the newest N backups, and damage costs only what it hits.

One bit rots in the summary of the oldest of three backups, which the prune is to delete anyway. --control leaves it sound.
"""

import glob

from rigs.deployed import Cluster
from rigs.script import CONTROL, main


def test():
    c = Cluster()
    c.alone()
    c.template()
    dest = c.folder + "/dest"
    for actor in "abc":
        c.create(actor)
        c.torpor("backup", "create", dest, *c.where)
    with open(min(glob.glob(dest + "/catalog/*-17")), "r+b") as f:
        data = bytearray(f.read())
        data[len(data) // 2] ^= not CONTROL
        f.seek(0)
        f.write(data)
    c.torpor("backup", "create", dest, "--reread", *c.where)
    c.torpor("backup", "check", dest, *c.secret)
    done = c.torpor("backup", "prune", dest, "--keep", "1", *c.secret, check=False)
    return "Deleted" in done.stdout, f"after `create --reread` and a clean check, the prune says: {(done.stdout + done.stderr).strip()}"


main(test)
