"""After a change of the secret, a store server comes back with a disk from before it, and is then emptied."""
from deployed import *

deploy()
nodes[0].stop()
server = max(stores, key=lambda s: os.path.getsize(s.folder + "/volumes/129.dat"))  # That volume holds the wrapped key.
server.stop()
subprocess.run(["cp", "-a", server.folder, "old"], check=True)
server.start()
with open("secret.new", "w") as f:
    f.write(torpor("secret", "new").stdout)
torpor("secret", "change", *JOIN, "--new-secret-file", "secret.new")
for p in stores + members:
    p.stop()
os.rename("secret", "secret.old")
os.rename("secret.new", "secret")
use_secret()
server.wipe()
os.rename("old", server.folder)
for p in members + stores + nodes:
    p.start()
ready()
time.sleep(25)  # Repair has its turn.
for p in nodes + stores + members:
    p.stop()

# Somebody has the old secret, and the disks of the other servers.
os.rename("secret.old", "secret")
for p in members + [server]:
    p.wipe()
for p in members + stores:
    p.start()
rebuild = torpor(*REBUILD, "--servers-from", nodes[0].folder, check=False)
assert rebuild.returncode != 0, "the old secret opens the store"
