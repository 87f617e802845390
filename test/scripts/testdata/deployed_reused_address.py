"""A machine is lost, and a new one with another name gets its address. The lost machine's store server is then retired.

With the argument "control", the new machine gets an address of its own.
With "named", the lost server was given its host's name, and not its IP address.
"""
from deployed import *

deploy()
lost, address = stores[3], "127.0.0.5" if "control" in sys.argv else "127.0.0.4"
if "named" in sys.argv:
    lost, address = stores[0], "127.0.0.1"
    lost.stop()
    lost.args = ("store", "--machine", "m1", "--host", "localhost", *JOIN)
    lost.start()
    torpor("store", "await", "--dir", lost.folder, *SECRET)
    ready()
lost.stop(signal.SIGKILL)
add_store("new", "m5", address)
stores[-1].start()
assert until(lambda: os.path.exists(stores[-1].folder + "/enrolled"), 120)
assert not ready(check=False, wait="0s"), "the lost server counts as serving"
command = subprocess.Popen([PROGRAM, "store", "retire", lost.name, *JOIN], stderr=subprocess.PIPE, text=True)
atexit.register(command.kill)
for line in command.stderr:
    assert "there is no store server named" not in line, "the retirement will never end: " + line
assert command.wait() == 0
ready()
