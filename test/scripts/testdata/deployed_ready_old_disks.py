"""Three store servers are put back in turn on older copies of their disks, each as soon as `torpor ready` allows.

Repair often wins that race. So the first two times that `torpor ready` has passed, the store must also be whole, while repair is frozen.
With the argument "control", each also waits for `torpor store check`.
"""
from deployed import *


def whole():
    return torpor("store", "check", *JOIN, check=False).returncode == 0


def whole_without_repair():
    nodes[0].process.send_signal(signal.SIGSTOP)
    try:
        return whole()
    finally:
        nodes[0].process.send_signal(signal.SIGCONT)


deploy()
for server in stores[:3]:
    ready()
    server.stop()
    subprocess.run(["cp", "-a", server.folder, server.folder + ".old"], check=True)
    server.start()
ready()
create("a", 100)
call("POST", "a/pause?drop=true")
for server in stores[:3]:
    ready()
    assert "control" not in sys.argv or until(whole, 60)
    server.stop()
    server.wipe()
    os.rename(server.folder + ".old", server.folder)
    server.start()
    began = time.monotonic()
    ready()
    print(f"`torpor ready` passed {time.monotonic() - began:.1f} s after the start of {server.name}")
    if server in stores[:2]:  # The actor is on three of the four servers, so one of these two had it.
        assert whole_without_repair(), f"`torpor ready` passed while {server.name} lacked copies"
ready()
assert until(whole, 20), torpor("store", "check", *JOIN, check=False).stdout
