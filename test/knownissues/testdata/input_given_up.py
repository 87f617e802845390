"""`exec` must carry on across pauses, also while its command has yet to read a large input. This takes six minutes.

The command is given 40 MB, and reads them only after 345 s. The actor is paused five times at the start. With --control it is not
paused.
"""

import subprocess
import time

from rigs.agent import Cluster
from rigs.script import CONTROL, TORPOR, Unable, main


def test():
    with Cluster() as c:
        c.create()
        with open(c.temp + "/input", "wb") as file:
            file.truncate(40_000_000)
        run = c.spawn(
            [TORPOR, "actor", "exec", "work", "--", "sh", "-c", "echo begun; sleep 345; wc -c"],
            stdin=open(c.temp + "/input"),
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        run.stdout.readline()
        began = time.time()
        for _ in range(0 if CONTROL else 5):
            time.sleep(1)
            c.call("POST", "/v1/actors/work/pause", headers={"Torpor-Wait": "2s"})
        said = run.communicate(timeout=450)[0].strip()
        if c.show("work")["rollbacks"]:
            raise Unable("the actor was rolled back")
        return run.returncode == 0 and said == "40000000", f"after {time.time() - began:.0f} s, exec exited with {run.returncode}: {said!r}"


main(test)
