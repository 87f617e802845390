"""Two of four store servers are retired at the same moment, again and again. One of each two commands must be refused."""
from deployed import *

deploy()
names = ("s1", "s2")
for _ in range(30):
    commands = [subprocess.Popen([PROGRAM, "store", "retire", name, *JOIN], stderr=subprocess.PIPE, text=True) for name in names]
    said = [c.stderr.readline() for c in commands]
    for c in commands:
        c.kill()
        c.wait()
    assert any("add one first" in line for line in said), f"both have begun, so no actor can be saved: {said}"
    for name in names:
        torpor("store", "retire", name, "--cancel", *JOIN)
