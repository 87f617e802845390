"""A machine is lost, and a new one with another name gets its address. The lost machine's store server is then retired.

With the argument "control", the new machine gets an address of its own.
"""
from deployed import *

deploy()
stores[3].stop(signal.SIGKILL)
stores.append(Process("new", "store", "--machine", "m5", "--host", "127.0.0.5" if "control" in sys.argv else "127.0.0.4", *JOIN))
stores[-1].start()
assert until(lambda: os.path.exists(stores[-1].folder + "/enrolled"), 120)
assert not ready(check=False, wait="0s"), "the lost server counts as serving"
command = subprocess.Popen([PROGRAM, "store", "retire", "s4", *JOIN], stderr=subprocess.PIPE, text=True)
atexit.register(command.kill)
for line in command.stderr:
    assert "there is no store server named" not in line, "the retirement will never end: " + line
assert command.wait() == 0
ready()
