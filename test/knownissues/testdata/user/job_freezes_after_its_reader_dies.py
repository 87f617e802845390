#!/usr/bin/env python3
"""USX-4. A detached job stands still once a reader of its output has been killed. In the control, that reader gets SIGINT."""
import signal
import subprocess
import time

import rig

JOB = """
import os, time
print("ready", flush=True)
while not os.path.exists("/tmp/go"):
    time.sleep(0.1)
for i in range(1000):
    print(i, "x" * 10000, flush=True)
    with open("/tmp/new", "w") as file:
        file.write(str(i + 1))
    os.rename("/tmp/new", "/tmp/lines")
"""


def test():
    with rig.Cluster() as c:
        pid = c.torpor("actor", "exec", c.create("work"), "--detach", "--", "python3", "-c", JOB)
        reader = subprocess.Popen([rig.TORPOR, "actor", "output", "work", pid, "--follow"], env=c.env, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE)
        if reader.stdout.readline() != b"ready\n":
            raise rig.Unable("the reader has not attached")
        reader.send_signal(signal.SIGINT if rig.CONTROL else signal.SIGKILL)
        reader.wait()
        c.sh("work", "touch /tmp/go")

        def lines():
            return int(c.sh("work", "cat /tmp/lines") or 0)

        if rig.wait_until(lambda: lines() == 1000, 20, 2):
            return True, "the job printed its 1000 lines"
        before = lines()
        time.sleep(10)
        if lines() != before:
            raise rig.Unable("the job is only slow")
        return False, f"30 s after its reader was killed, the job stands still at {before} of its 1000 lines"


rig.main(test)
