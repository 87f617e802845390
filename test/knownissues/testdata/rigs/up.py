"""Clusters of `torpor up` that are stopped and started again."""

import http.client
import json
import os
import shutil
import signal
import subprocess
import tempfile

from rigs.script import TESTDATA, TORPOR, Unable, cleanups, until

GUEST = TESTDATA + "/guests/keeps_timers.py"
FLAGS = [
    "--port",
    "0",
    "--workers",
    "2",
    "--node-memory",
    "1GiB",
    "--node-cache",
    "256MiB",
    "--lease",
    "20s",
    "--deny-egress",
    "0.0.0.0/0,::/0",
]


def temp_folder():
    folder = tempfile.mkdtemp()
    cleanups.append(lambda: shutil.rmtree(folder))
    return folder


def attempt(*args, program=TORPOR, env=None, timeout=200):
    """Runs the command line, and returns its status, and its output with its errors."""
    done = subprocess.run(
        [program, *args], env=env, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=timeout
    )
    return done.returncode, done.stdout.decode(errors="replace").strip()


def must(*args, **options):
    status, output = attempt(*args, **options)
    if status:
        raise Unable(f"torpor {' '.join(args[:3])}: {output[-600:]}")
    return output


class Cluster:
    def __init__(self, folder, program=TORPOR):
        self.dir, self.program, self.up, self.env = folder, program, None, dict(os.environ, HOME=os.path.dirname(folder))
        cleanups.append(self.end)

    def launch(self, *flags):
        with open(self.dir + ".log", "w") as log:
            self.up = subprocess.Popen(
                [self.program, "up", "--dir", self.dir, *FLAGS, *flags], env=self.env, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    def try_start(self, *flags):
        """Returns whether the cluster serves."""
        self.launch(*flags)
        if not until(lambda: "Torpor is up" in self.log() or self.up.poll() is not None, 150) or self.up.poll() is not None:
            self.end()
            return False
        self.token, self.routers = self.listing()["token"], self.listing()["routers"]
        self.env.update(TORPOR_URL=self.routers[0], TORPOR_TOKEN=self.token)
        return True

    def start(self, *flags):
        if not self.try_start(*flags):
            raise Unable("the cluster did not start: " + self.log()[-1500:])
        return self

    def log(self):
        with open(self.dir + ".log", errors="replace") as file:
            return file.read()

    def listing(self):
        with open(self.dir + "/cluster.json") as file:
            return json.load(file)

    def processes(self, role):
        return [p for p in self.listing()["processes"] if p["role"] == role]

    def stop(self):
        """Stops the cluster in order."""
        self.up.terminate()
        if self.up.wait(200):
            raise Unable("the cluster did not stop cleanly: " + self.log()[-600:])

    def end(self):
        if self.up and self.up.poll() is None:
            self.up.terminate()
            try:
                self.up.wait(90)
            except subprocess.TimeoutExpired:
                for p in self.processes("node") if os.path.exists(self.dir + "/cluster.json") else []:
                    self.kill(p)
                self.up.wait(90)

    def kill(self, process):
        try:
            with open(f"/proc/{process['pid']}/cmdline") as file:
                if self.dir in file.read():
                    os.kill(process["pid"], signal.SIGKILL)
        except OSError:
            pass

    def attempt(self, *args, **options):
        return attempt(*args, **{"program": self.program, "env": self.env, **options})

    def torpor(self, *args, **options):
        return must(*args, **{"program": self.program, "env": self.env, **options})

    def call(self, method, path, body=None, token=None, router=0, **headers):
        """Returns the status, the headers, and the body, which is decoded if it is JSON."""
        connection = http.client.HTTPConnection(self.routers[router].removeprefix("http://"), timeout=120)
        headers = {name.replace("_", "-"): value for name, value in headers.items()}
        try:
            connection.request(
                method,
                path,
                json.dumps(body) if isinstance(body, dict) else body,
                {"Authorization": "Bearer " + (token or self.token), **headers},
            )
            answer = connection.getresponse()
            text = answer.read()
        finally:
            connection.close()
        try:
            return answer.status, answer.headers, json.loads(text)
        except ValueError:
            return answer.status, answer.headers, text

    def ok(self, method, path, body=None, **headers):
        status, head, value = self.call(method, path, body, **headers)
        if status >= 300:
            raise Unable(f"{method} {path}: {status} {value}")
        return head, value

    def make_template(self, name="app", *flags):
        self.torpor(
            "template",
            "create",
            name,
            "--rootfs",
            "build/python.tar",
            "--memory",
            "256MiB",
            "--disk",
            "512MiB",
            "--copy",
            GUEST + ":/guest.py",
            *flags,
            "--",
            "python3",
            "/guest.py",
        )

    def create(self, name, template="app"):
        self.ok("PUT", "/v1/actors/" + name, {"template": template})

    def ask(self, name, path="/", body=None, **headers):
        """Sends the guest a GET, or a POST if there is a body. Returns the headers and the answer."""
        return self.ok("GET" if body is None else "POST", f"/v1/actors/{name}/http{path}", body, Torpor_Wait="1m", **headers)

    def write(self, name, key, size=100, **headers):
        return self.ask(name, "/write", str(size), Idempotency_Key=key, **headers)

    def show(self, name):
        return self.ok("GET", "/v1/actors/" + name)[1]
