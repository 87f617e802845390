"""A retired build is deleted only once no actor needs it, and an import of memory whose build is gone gets 409.

The steps are those of docs/reboot.md: an upgrade, `build retire OLD`, and the deletion of its folder. A slow import is under way
meanwhile.
The old build is that of an earlier release, which `make old-builds` keeps. --control lets the import end before the retirement.
"""

import os
import shutil
import subprocess
import threading
import time

from rigs.deployed import OLD_RELEASE, Cluster
from rigs.script import CONTROL, ROOT, beside, main, need, say, until


def test():
    c = Cluster()
    sandbox = c.folder + "/bin/sandbox"
    os.makedirs(sandbox)
    for name in ("torpor", "torpor-agent"):
        shutil.copy(f"{ROOT}/bin/{name}", c.folder + "/bin")
    release = OLD_RELEASE
    for source in ROOT + "/bin", release:
        shutil.copytree(source + "/sandbox", sandbox, dirs_exist_ok=True)
    old = open(release + "/sandbox/current").read().strip()
    c.program = c.folder + "/bin/torpor"
    c.alone()
    c.template()
    c.create("a", "state = 'kept'")
    exported = c.must("POST", "a/export").body
    c.must("DELETE", "a")
    c.restart(meanwhile=lambda: shutil.copy(ROOT + "/bin/sandbox/current", sandbox + "/current"))
    hurry = threading.Event()

    def slowly(parts=100):
        size = len(exported) // parts + 1
        for i in range(parts):
            yield exported[i * size : (i + 1) * size]
            hurry.wait(0 if CONTROL else 0.3)

    imported = beside(c.call, "POST", "/v1/actors/b/import", slowly(), Content_Length=str(len(exported)))
    imported() if CONTROL else time.sleep(3)

    def stored():
        return int(subprocess.run(["du", "-sm", c.nodes[0].folder + "/store/catalog"], capture_output=True, text=True).stdout.split()[0])

    before = stored()
    say(c.torpor("build", "retire", old).stdout.strip())
    if until(lambda: stored() < before - 5, 14):  # The collector looks every 10 s.
        say("the build has left the store, and its actors are", c.torpor("build", "actors", old).stdout.splitlines()[1:])
    shutil.rmtree(f"{sandbox}/{old}")
    hurry.set()
    say("the import:", imported())
    if imported().status == 409:
        return True, "the import was refused"
    need(imported().status == 201, f"the import got {imported()}")
    say(c.torpor("build", "unretire", old).stdout.strip())
    answer = c.ask("b", "out = state")
    return answer.json.get("out") == "kept", f"the import got 201, and after `build unretire` a request gets {answer}"


main(test)
