"""A disk grows under the actor's processes.

An actor of a template with --disk 256MiB is grown to 384 MiB, fills that, and is grown to 1 GiB.
With --control the template has 384 MiB from the start, so that the same growth is the first.
"""

from rigs.deployed import Cluster
from rigs.script import CONTROL, main

SIZE = "s = os.statvfs('/'); out = s.f_blocks * s.f_frsize >> 20"


def test():
    c = Cluster()
    c.alone()
    c.template("--disk", "384MiB" if CONTROL else "256MiB")
    c.create("a")
    if not CONTROL:
        c.must("PATCH", "a", {"disk": 384 << 20})
    c.run("a", "subprocess.run('yes > /filler', shell=True)")
    before = c.run("a", SIZE)
    c.must("PATCH", "a", {"disk": 1024 << 20})
    sizes = []
    for _ in range(3):
        sizes.append(c.run("a", SIZE))
        c.must("POST", "a/pause?drop=true")
    return sizes[-1] > 900, f"the full disk had {before} MiB, and at three wakes after a PATCH to 1,024 MiB it had {sizes}"


main(test)
