"""At least the last 2 MiB of a detached command's output must be kept.

The command prints 3.2 MB, as lines of 40 bytes that come one at a time. With --control it prints them at once.
"""

import json
import time

from rigs.agent import Cluster
from rigs.script import CONTROL, main

LINES, WIDTH = 80_000, 40
PRINTER = f"""
import fcntl, os, struct, sys, termios, time
time.sleep(2)
lines = [b"%0{WIDTH - 1}d\\n" % i for i in range({LINES})]
if sys.argv[1] == "at-once":
    sys.stdout.buffer.write(b"".join(lines)); sys.stdout.flush()
else:
    for line in lines:
        os.write(1, line)
        # A real job takes a while for each line. This one waits only until its last has been read.
        while struct.unpack("i", fcntl.ioctl(1, termios.FIONREAD, b"1234"))[0]: os.sched_yield()
open("/tmp/done", "w")
"""


def test():
    with Cluster() as c:
        c.create()
        pid = c.torpor("actor", "exec", "work", "--detach", "--", "python3", "-c", PRINTER, "at-once" if CONTROL else "by-line")
        c.sh("work", "for i in $(seq 180); do [ -e /tmp/done ] && exit 0; sleep 1; done; exit 1")
        time.sleep(1)
        kept = json.loads(c.torpor("actor", "output", "work", pid, "--json"))
        return len(
            kept["stdout"]
        ) >= 2 << 20, f"of {LINES * WIDTH} bytes, {len(kept['stdout'])} were kept and {kept['dropped']} dropped, and 2 MiB is {2 << 20}"


main(test)
