"""A bind mount of `RUN` is read-only unless it has `rw`, so a step that writes there fails.

--control gives the mount `rw`, and wants the build to succeed.
"""

import os

from rigs.deployed import Cluster
from rigs.script import CONTROL, main, say


def test():
    c = Cluster()
    c.alone()
    c.agent_template()
    os.makedirs(c.folder + "/context")
    with open(c.folder + "/context/Dockerfile", "w") as f:
        f.write(f"FROM box\nUSER root\nRUN --mount=type=bind,target=/src{',rw' if CONTROL else ''} echo built > /src/output\n")
    built = c.torpor("template", "build", "app", c.folder + "/context", check=False)
    say((built.stdout + built.stderr).strip()[-400:])
    return (built.returncode == 0) == CONTROL, f"the build, whose step writes into the mount, exited with {built.returncode}"


main(test)
