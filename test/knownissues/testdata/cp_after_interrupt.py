"""A `cp` that succeeds must leave the tree as its source has it, also if an earlier try of the same copy was stopped with Ctrl-C.

With --control there is no earlier try.
"""

import os
import signal
import subprocess

from rigs.agent import Cluster
from rigs.script import CONTROL, TORPOR, Unable, main


def test():
    with Cluster() as c:
        c.create()
        top = c.temp + "/site"
        os.makedirs(top + "/assets/img")
        for name in ("assets/img/a.png", "index.html"):
            with open(f"{top}/{name}", "w") as file:
                file.write(name)
        with open(top + "/data.bin", "wb") as file:
            file.truncate(400 << 20)
        for folder in ("/assets/img", "/assets", ""):
            os.utime(top + folder, (1e9, 1e9))
        copy = ("actor", "cp", top, "work:/srv/")
        c.sh("work", "mkdir -p /srv")
        if not CONTROL:
            first = c.spawn([TORPOR, *copy], stderr=subprocess.DEVNULL)
            c.sh(
                "work",
                'for i in $(seq 3000); do [ -n "$(find /srv/site -maxdepth 1 -type f -size +8M 2>/dev/null)" ] && exit 0; '
                "sleep .02; done; exit 1",
            )
            first.send_signal(signal.SIGINT)
            if first.wait(60) == 0:
                raise Unable("the first copy ended before Ctrl-C")
        status, said = c.attempt(*copy)
        if status:
            return not CONTROL, "the copy failed, and said so: " + said
        listing = "find . -mindepth 0 -printf '%p %m %Ts\\n' | sort"
        here = set(subprocess.run(listing, shell=True, cwd=top, capture_output=True, text=True).stdout.splitlines())
        there = set(c.sh("work", "cd /srv/site && " + listing).splitlines())
        print("only in the source:", sorted(here - there))
        print("only in the actor: ", sorted(there - here))
        closed = sorted(line.split()[0] for line in there - here if line.split()[1] == "700")
        strays = c.sh("work", "find /srv/site -name '.copy-*' -printf '%f of %s bytes'")
        return here == there, f"the copy exited with 0, the folders {closed} have the mode 700, and the stray files are {strays!r}"


main(test)
