"""After the only node of `torpor up` has died, the command line's advice must bring the cluster back.

--control kills `torpor up` too.
"""

import json
import os
import signal
import subprocess
import time

from rigs.deployed import Cluster
from rigs.script import CONTROL, TORPOR, cleanups, main, need, say, until


def test():
    c = Cluster()
    up = c.up("one")
    need(until(lambda: os.path.exists(c.folder + "/one/cluster.json"), 30), "the cluster did not start")
    node = json.load(open(c.folder + "/one/cluster.json"))["processes"][0]["pid"]
    os.kill(node, signal.SIGKILL)
    if CONTROL:
        up.kill()
    time.sleep(15)
    status = c.torpor("status", check=False)
    if status.returncode == 0:
        return True, "the node has been started again"
    say("`torpor up` still runs:", up.poll() is None, "and `torpor status` says:", status.stderr.strip())
    again = subprocess.Popen(
        [TORPOR, "up", "--dir", c.folder + "/one"], stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
    )
    cleanups.append(lambda: (again.terminate(), again.wait()))
    need(until(lambda: again.poll() is not None or c.call("GET", "/readyz").status == 200, 60), "the second start hangs")
    if again.poll() is None:
        return True, "the advice worked"
    return False, "`torpor up` runs on with no node, and the advised command says: " + again.stderr.read().strip().replace(c.folder, "DIR")


main(test)
