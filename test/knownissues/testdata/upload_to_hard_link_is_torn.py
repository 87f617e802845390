"""No program reads a part of an upload (docs/agent.md, which excepts a file that has hard links).

A program keeps reading a file that has a second name, while ten uploads replace it. --control gives it no second name.
"""

import time

from rigs.deployed import Cluster
from rigs.script import CONTROL, main

READER = """
import os
while not os.path.exists("/tmp/stop"):
    data = open("/tmp/f", "rb").read()
    if len(data) != 4 << 20 or data[0] != data[-1]:
        print(len(data), file=open("/tmp/torn", "a"), flush=True)
"""


def test():
    c = Cluster()
    c.alone()
    c.agent_template()
    c.must("PUT", "a", {"template": "box"})

    def upload(i):
        return c.must(
            "POST", "a/http/files?path=/tmp/f", bytes([i]) * (4 << 20), Torpor_Port="49983", Content_Type="application/octet-stream"
        )

    def sh(line):
        return c.torpor("actor", "exec", "a", "--", "sh", "-c", line).stdout

    upload(0)
    sh("touch /tmp/torn" + ("" if CONTROL else "; ln /tmp/f /tmp/g"))
    c.torpor("actor", "exec", "a", "--detach", "--", "python3", "-c", READER)
    time.sleep(1)
    for i in range(1, 11):
        upload(i)
    torn = sh("touch /tmp/stop; cat /tmp/torn").split()
    return not torn, f"during ten uploads, the program read a part or a mixture {len(torn)} times"


main(test)
