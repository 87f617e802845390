"""A command's input must never reach the next actor of the same id, and `exec` must not call a command that ran "not found".

An `exec` is stopped, as by Ctrl-Z or a laptop's sleep. Its actor is deleted and made again, and somebody runs a command in the new
one. Then the first goes on.
With --control the new actor has another id.
"""

import signal
import subprocess
import time

from rigs.agent import Cluster
from rigs.script import CONTROL, TORPOR, Unable, main


def test():
    with Cluster() as c:

        def start(actor, file):
            child = c.spawn(
                [TORPOR, "actor", "exec", actor, "--", "sh", "-c", f"echo $$; cat >{file}"],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                text=True,
            )
            return child, int(child.stdout.readline())

        c.create("work")
        c.sh("work", "for i in $(seq 30); do /bin/true; done")
        old, old_pid = start("work", "/tmp/old")
        old.send_signal(signal.SIGSTOP)
        c.torpor("actor", "delete", "work")
        name = c.create("other" if CONTROL else "work")
        # Two actors that do the same things mostly give the same pids. This takes the chance out of that.
        c.sh(name, f"for i in $(seq 100); do [ $(sh -c 'echo $$') -ge {old_pid - 1} ] && break; done")
        new, new_pid = start(name, "/tmp/new")
        if new_pid != old_pid:
            raise Unable(f"the pids are {old_pid} and {new_pid}")
        old.stdin.write("meant for the old actor\n")
        old.stdin.flush()
        old.send_signal(signal.SIGCONT)
        old.wait(100)
        said = old.stdout.read().strip().splitlines()[0]
        time.sleep(1)
        new.communicate("its own line\n", timeout=60)
        got = c.sh(name, "cat /tmp/new")
        return (
            got == "its own line" and old.returncode == 125,
            f"the new actor's command read {got!r}, and the old exec exited with {old.returncode}: {said!r}",
        )


main(test)
