"""`cp` must keep modes, or name what it could not copy and fail.

It copies a project into an actor, changes two modes as a developer would, and copies it again.
With --control the project has only the modes 644 and 755, and they do not change.
"""

import os

from rigs.agent import Cluster
from rigs.script import CONTROL, main


def test():
    with Cluster() as c:
        c.create()
        top = c.temp + "/project"
        os.makedirs(top + "/shared")
        modes = {"run.sh": 0o644, "key.pem": 0o644, "notes": 0o644, "tool": 0o755, "shared": 0o755}
        if not CONTROL:
            modes.update({"notes": 0o664, "tool": 0o775, "shared": 0o777})

        def copy():
            for name, mode in modes.items():
                if name != "shared":
                    with open(f"{top}/{name}", "a") as file:
                        file.write("more\n")
                os.chmod(f"{top}/{name}", mode)
            return c.attempt("actor", "cp", top + "/.", "work:/srv/project")

        first = copy()
        if not CONTROL:
            modes.update({"run.sh": 0o755, "key.pem": 0o600})
        second = copy()
        if first[0] or second[0]:
            return not CONTROL, f"the copy failed, and said so: {first} {second}"
        there = dict(line.split() for line in c.sh("work", "cd /srv/project && stat -c '%n %a' *").splitlines())
        wrong = [f"{name} is {there.get(name)} and not {mode:o}" for name, mode in modes.items() if there.get(name) != f"{mode:o}"]
        return not wrong, "both copies exited with 0, and " + (", ".join(wrong) or "all modes are kept")


main(test)
