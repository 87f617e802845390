"""`nohup ssh ID.torpor COMMAND &` must outlast its terminal, as it does with any other server, and as `nohup torpor actor exec` does.

A shell whose terminal closes sends SIGHUP to each job's process group. With --control no signal is sent.
"""

import os
import signal
import subprocess

from rigs.agent import Cluster
from rigs.script import CONTROL, Unable, main


def test():
    with Cluster() as c:
        c.create()
        with open(c.temp + "/ssh_config", "w") as file:
            file.write(c.torpor("actor", "ssh-config") + "\n")
        job = c.spawn(
            ["nohup", "ssh", "-F", c.temp + "/ssh_config", "work.torpor", "echo begun; sleep 5; touch /tmp/done"],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            start_new_session=True,
        )
        if job.stdout.readline() != "begun\n":
            raise Unable("the command did not begin")
        if not CONTROL:
            os.killpg(job.pid, signal.SIGHUP)
        said = job.communicate(timeout=100)[0].strip()
        done = c.sh("work", "sleep 7; [ -e /tmp/done ] && echo 'ran to its end' || echo 'was killed'")
        return job.returncode == 0 and done != "was killed", f"ssh exited with {job.returncode} ({said!r}), and the command {done}"


main(test)
