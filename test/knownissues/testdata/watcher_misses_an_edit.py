"""A watcher in a guest sees each edit, whether or not its actor sleeps between two.

The watcher ignores an edit that comes within 300 ms of the last, by the monotonic clock, as a leading-edge throttle does.
The two edits are 3 s apart, with a pause between. --control leaves the pause out.
"""

import time

from rigs.deployed import Cluster
from rigs.script import CONTROL, main

WATCHER = """
import ctypes
libc, seen = ctypes.CDLL(None), []
open("/f", "w").close()
def watch(fd):
    last = -1
    while os.read(fd, 4096):
        if time.monotonic() - last > 0.3:
            last = time.monotonic()
            seen.append(open("/f").read())
fd = libc.inotify_init()
libc.inotify_add_watch(fd, b"/f", 8)  # IN_CLOSE_WRITE
threading.Thread(target=watch, args=(fd,), daemon=True).start()
"""


def test():
    c = Cluster()
    c.alone()
    c.template()
    c.create("a", WATCHER)
    for text in "one", "two":
        c.run("a", f"with open('/f', 'w') as f: f.write('{text}')\ntime.sleep(0.02)")
        CONTROL or c.must("POST", "a/pause")
        time.sleep(3)
    seen = c.run("a", "out = seen")
    return seen == ["one", "two"], f"of two edits 3 s apart, the watcher saw {seen}"


main(test)
