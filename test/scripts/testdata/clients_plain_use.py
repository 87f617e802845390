#!/usr/bin/env python3
"""Shows four faults of the command line and the guest agent. With the further argument "control", the trigger is left out.

left-job:   fails if a job that a terminal has left behind blocks on its output. The control has no terminal.
home:       fails if `cp work:~ FOLDER` replaces that folder's own files. The control spells the home out.
empty-body: fails if `call -d ''` sends no Content-Length. The control has a body.
nohup:      fails if `nohup torpor actor exec`, typed at a terminal, gives up on its command. The control has no nohup.
"""
import os
import pathlib
import subprocess
import sys
import tempfile

sys.dont_write_bytecode = True
from promises_rig import Cluster, wait_until

CONTROL = "control" in sys.argv
LOGS = '''
import os
for _ in range(1000):
    try:
        os.write(1, b"x" * 1000)
    except OSError:
        pass
open("/tmp/done", "w").close()
'''
READS_ITS_BODY = '''
from http.server import BaseHTTPRequestHandler, HTTPServer
class Handler(BaseHTTPRequestHandler):
    def do_PUT(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_response(204)
        self.end_headers()
HTTPServer(("", 8080), Handler).serve_forever()
'''


def torpor(*args, under=(), stdin=subprocess.DEVNULL):
    return subprocess.run([*under, "bin/torpor", *args], stdin=stdin, capture_output=True, text=True,
                          env={**os.environ, "TORPOR_URL": cluster.routers[0], "TORPOR_TOKEN": cluster.token})


def left_job():
    terminal = [] if CONTROL else ["-t"]
    job = 'trap "" HUP; (sleep 2; python3 -c "$0") &'
    assert torpor("actor", "exec", *terminal, "work", "--", "sh", "-c", job, LOGS).returncode == 0
    finished = wait_until(lambda: torpor("actor", "exec", "work", "--", "sh", "-c", "sleep 1; test -e /tmp/done").returncode == 0, 40)
    print("The job wrote 1 MB and finished." if finished else "The job is still blocked after 40 s.")
    return not finished


def home():
    path = torpor("actor", "exec", "work", "--", "sh", "-c", "echo from the guest > ~/.profile; echo ~").stdout.strip()
    with tempfile.TemporaryDirectory() as folder:
        mine = pathlib.Path(folder, ".profile")
        mine.write_text("mine\n")
        assert torpor("actor", "cp", "work:" + (path if CONTROL else "~"), folder).returncode == 0
        print(f"The folder has {sorted(os.listdir(folder))}, and its .profile says {mine.read_text()!r}.")
        return mine.read_text() != "mine\n"


def empty_body():
    cluster.torpor("template", "create", "server", "--rootfs", "build/rootfs.tar", "--", "python3", "-c", READS_ITS_BODY)
    cluster.torpor("actor", "create", "server", "--template", "server")
    print("Python's client sends an empty PUT, and gets", cluster.call("PUT", "/v1/actors/server/http/")[0])
    call = torpor("actor", "call", "server", "-X", "PUT", "-d", "x" if CONTROL else "")
    print(f"The command line exits with {call.returncode}. {call.stderr}")
    return call.returncode != 0


def nohup():
    _, terminal = os.openpty()
    run = torpor("actor", "exec", "work", "--", "sh", "-c", "sleep 2; echo built", under=[] if CONTROL else ["nohup"], stdin=terminal)
    print(f"It exits with {run.returncode}, and prints {run.stdout!r} and {run.stderr!r}.")
    return run.returncode != 0 or run.stdout != "built\n"


with Cluster(nodes=1) as cluster:
    cluster.torpor("template", "create", "box", "--rootfs", "build/rootfs.tar", "--agent")
    cluster.torpor("actor", "create", "work", "--template", "box")
    cases = {"left-job": left_job, "home": home, "empty-body": empty_body, "nohup": nohup}
    failures = [cases[name]() for name in sys.argv[1].split(",")]
sys.exit(any(failures))
