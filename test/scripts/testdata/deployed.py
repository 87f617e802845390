"""A cluster as docs/deploy.md starts it, with each process on an address of 127.0.0.x. It needs a network namespace of its own."""
import atexit
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time

ROOT = os.getcwd()
PROGRAM = ROOT + "/bin/torpor"
os.umask(0o077)
FOLDER = tempfile.mkdtemp(prefix="torpor-deployed-")
os.chdir(FOLDER)
SECRET = ["--secret-file", FOLDER + "/secret"]
JOIN = ["--join", "127.0.0.1,127.0.0.2,127.0.0.3", *SECRET]
REBUILD = ["registry", "rebuild", *JOIN, "--join-file", FOLDER + "/join"]
members, stores, nodes = [], [], []


def torpor(*args, check=True):
    done = subprocess.run([PROGRAM, *args], capture_output=True, text=True, timeout=150)
    assert done.returncode == 0 or not check, done.stderr
    return done


class Process:
    def __init__(self, name, *args):
        self.name, self.args, self.folder, self.process = name, args, f"{FOLDER}/{name}", None

    def start(self):
        with open(self.folder + ".log", "a") as log:
            argv = [PROGRAM, *self.args, "--name", self.name, "--dir", self.folder]
            self.process = subprocess.Popen(argv, stdout=log, stderr=log, stdin=subprocess.DEVNULL, start_new_session=True)

    def stop(self, how=signal.SIGTERM):
        if self.process:
            self.process.send_signal(how)
            self.process.wait()

    def wipe(self):
        shutil.rmtree(self.folder, ignore_errors=True)


def add_store(name, machine, host):
    """Names a store server in the join file, and returns it. The caller starts it."""
    with open("join", "a") as f:
        f.write(f"store {name} {host}\n")
    stores.append(Process(name, "store", "--machine", machine, "--host", host, *JOIN))
    return stores[-1]


def use_secret():
    os.environ.update(TORPOR_URL="http://127.0.0.1:7420", TORPOR_TOKEN=torpor("secret", "token", *SECRET).stdout.strip())


def ready(check=True, wait="2m"):
    return torpor("ready", "--nodes", str(len(nodes)), "--wait", wait, check=check).returncode == 0


def deploy(*node_flags, template=True):
    """Starts three members, four store servers and one node, and makes the template t."""
    with open("secret", "w") as f:
        f.write(torpor("secret", "new").stdout)
    use_secret()
    for i in (1, 2, 3):
        members.append(Process(f"r{i}", "registry", "--members", "r1=127.0.0.1,r2=127.0.0.2,r3=127.0.0.3", *SECRET))
    for i in (1, 2, 3, 4):
        add_store(f"s{i}", f"m{i}", f"127.0.0.{i}")
    nodes.append(Process("n1", "node", "--machine", "m1", "--host", "127.0.0.1", "--listen", "127.0.0.1:7420", *JOIN, "--workers", "2",
                         "--node-memory", "2GiB", "--node-cache", "200MiB", "--deny-egress", "0.0.0.0/0,::/0", *node_flags))
    for p in members + stores:
        p.start()
    torpor("cluster", "init", *JOIN)
    nodes[0].start()
    ready()
    if not template:
        return
    torpor("template", "create", "t", "--rootfs", ROOT + "/build/rootfs.tar", "--agent", "--memory", "256MiB",
           "--copy", ROOT + "/test/scripts/testdata/deployed_guest.py:/guest.py", "--", "python3", "/guest.py")


def call(method, path, body=None, host="127.0.0.1", **headers):
    """Returns the status, the headers and the body. The status is 0 if the answer was broken off."""
    conn = http.client.HTTPConnection(host, 7420, timeout=90)
    headers = {name.replace("_", "-"): value for name, value in headers.items()}
    try:
        conn.request(method, "/v1/actors/" + path, body and json.dumps(body), {"Authorization": "Bearer " + os.environ["TORPOR_TOKEN"], **headers})
        answer = conn.getresponse()
        return answer.status, answer.headers, answer.read()
    except (OSError, http.client.HTTPException):
        return 0, {}, b""
    finally:
        conn.close()


def create(name, mib=0):
    """Makes an actor, and has it save a file of that size."""
    assert call("PUT", name, {"template": "t"})[0] == 201
    assert call("GET", f"{name}/http/fill/{mib}", Torpor_Durable="true", Torpor_Wait="1m")[0] == 200


def metric(name, host="127.0.0.1"):
    conn = http.client.HTTPConnection(host, 7420, timeout=90)
    conn.request("GET", "/metrics", headers={"Authorization": "Bearer " + os.environ["TORPOR_TOKEN"]})
    return next(float(line.split()[-1]) for line in conn.getresponse().read().decode().splitlines() if line.startswith(name))


def until(condition, seconds):
    end = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > end:
            return False
        time.sleep(0.5)
    return True


@atexit.register
def clean_up():
    for p in nodes:
        if p.process:
            p.process.terminate()
            until(lambda: p.process.poll() is not None, 20)
    for p in nodes + stores + members:
        p.stop(signal.SIGKILL)
    shutil.rmtree(FOLDER, ignore_errors=True)


signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
