"""A store server has the last copy of some packs, and starts on an empty folder, as when its disk is not mounted. A node runs, and
repairs what it can. Then the server is retired.

With the argument "control", the server is down instead.
"""
from deployed import *

deploy()
for i in range(8):
    create(f"a{i}", 1)
    assert call("POST", f"a{i}/pause?drop=true")[0] == 200
kept = max(stores, key=lambda s: os.path.getsize(s.folder + "/volumes/129.dat"))  # That volume holds the catalog.
last, *lost = [s for s in stores if s is not kept]
nodes[0].process.send_signal(signal.SIGSTOP)
for s in last, *lost:
    s.stop(signal.SIGKILL)
    s.wipe()
started = lost if "control" in sys.argv else [last, *lost]
for s in started:
    s.start()
nodes[0].process.send_signal(signal.SIGCONT)
for s in started:
    torpor("store", "await", "--dir", s.folder, *SECRET)
print("ready:", ready(check=False, wait="40s"), flush=True)
check = torpor("store", "check", *JOIN, "--copies", "1", check=False)
print(check.stdout[-1000:], check.stderr, flush=True)
assert check.returncode != 0, "nothing is missing, so this shows nothing"
retire = subprocess.Popen([PROGRAM, "store", "retire", last.name, *JOIN])
until(lambda: retire.poll() is not None, 60)
retire.kill()
assert retire.wait() != 0, "the server was retired without --accept-loss, though its real disk has the last copy of a pack"
