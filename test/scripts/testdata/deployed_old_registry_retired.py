"""Three store servers are replaced and switched off. The members are then put back from before that, and the registry is rebuilt.

With the argument "control", the members' folders are emptied instead.
"""
from concurrent.futures import ThreadPoolExecutor

from deployed import *

deploy(template=False)  # A template would only make the retirements slow.
node, old = nodes[0], stores[1:]
for p in [node] + members:
    p.stop(signal.SIGKILL if p in members else signal.SIGTERM)
for p in members:
    subprocess.run(["cp", "-a", p.folder, p.folder + ".snapshot"], check=True)
for i in (5, 6, 7):
    add_store(f"s{i}", f"m{i}", f"127.0.0.{i}")
for p in members + stores[4:] + [node]:
    p.start()
assert until(lambda: all(os.path.exists(s.folder + "/enrolled") for s in stores), 120)
list(ThreadPoolExecutor().map(lambda s: torpor("store", "retire", s.name, *JOIN), old))
for s in old:
    s.stop(signal.SIGKILL)
lines = [line for line in open("join") if line.split()[1] not in {s.name for s in old}]
with open("join", "w") as f:
    f.writelines(lines)
ready()

for p in [node] + members:
    p.stop(signal.SIGKILL if p in members else signal.SIGTERM)
for p in members:
    p.wipe()
    if "control" not in sys.argv:
        os.rename(p.folder + ".snapshot", p.folder)
    p.start()
rebuild = lambda *flags: torpor(*REBUILD, "--servers-from", node.folder, *flags, check=False)
if rebuild().returncode != 0:  # It would be fair to ask for the names of the servers that are gone.
    done = rebuild("--without", ",".join(s.name for s in old))
    assert done.returncode == 0, "the registry cannot be rebuilt: " + done.stderr
node.start()
ready()
