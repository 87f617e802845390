"""A cluster whose template `box` has the guest agent."""

import http.client
import json
import os
import re
import shutil
import subprocess
import tempfile

from rigs.script import CONTROL, TORPOR, Unable, until


class Cluster:
    def __init__(self, nodes=1, flags=(), template=()):
        self.nodes, self.flags, self.template = nodes, flags, template
        self.temp = tempfile.mkdtemp()
        self.dir = self.temp + "/cluster"
        self.env = dict(os.environ, HOME=self.temp, XDG_CACHE_HOME=self.temp + "/cache")
        self.children, self.up = [], None

    def __enter__(self):
        try:
            self.start()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for child in self.children:
            if child.poll() is None:
                child.kill()
                child.wait()
        if self.up:
            self.up.stdin.close()
            self.up.wait()
        shutil.rmtree(self.temp)

    def start(self):
        self.log = open(self.temp + "/log", "a")
        self.up = subprocess.Popen(
            [
                TORPOR,
                "up",
                "--dir",
                self.dir,
                "--port",
                "0",
                "--nodes",
                str(self.nodes),
                "--workers",
                "4",
                "--node-memory",
                "2GiB",
                "--node-cache",
                "512MiB",
                "--deny-egress",
                "0.0.0.0/0,::/0",
                "--watch-stdin",
                *self.flags,
            ],
            stdin=subprocess.PIPE,
            stdout=self.log,
            stderr=self.log,
        )
        if not until(lambda: os.path.exists(self.dir + "/cluster.json") or self.up.poll() is not None, 150) or self.up.poll() is not None:
            raise Unable("the cluster did not start: " + open(self.temp + "/log").read()[-300:])
        listing = self.listing()
        self.routers, self.token = listing["routers"], listing["token"]
        self.url = self.routers[0]
        self.env.pop("TORPOR_ROUTERS", None)
        self.env.update(
            TORPOR_URL=self.url, TORPOR_TOKEN=self.token, E2B_API_URL=self.url, E2B_SANDBOX_URL=self.url, E2B_API_KEY="e2b_" + self.token
        )
        if self.template is not None:
            self.torpor("template", "create", "box", "--rootfs", "build/python.tar", "--agent", "--disk", "2GiB", *self.template)

    def listing(self):
        with open(self.dir + "/cluster.json") as file:
            return json.load(file)

    def spawn(self, argv, **options):
        """Starts a program, which is ended with the cluster."""
        child = subprocess.Popen(argv, **{"env": self.env, "stdin": subprocess.DEVNULL, **options})
        self.children.append(child)
        return child

    def attempt(self, *args, timeout=200, env=None):
        """Runs the command line, and returns its status, and its output with its errors."""
        done = subprocess.run(
            [TORPOR, *args],
            env=env or self.env,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            timeout=timeout,
        )
        return done.returncode, done.stdout.decode(errors="replace").strip()

    def torpor(self, *args):
        status, output = self.attempt(*args)
        if status:
            raise Unable(f"torpor {' '.join(args[:3])}: {output[-400:]}")
        return output

    def create(self, name="work", template="box"):
        self.torpor("actor", "create", name, "--template", template)
        return name

    def sh(self, actor, line, *flags):
        """Runs a line of shell that must succeed, and returns what it prints."""
        return self.torpor("actor", "exec", actor, *flags, "--", "sh", "-c", line)

    def call(self, method, path, body=None, headers=(), router=None):
        """Returns the status, the headers and the body of one call of the API."""
        connection = http.client.HTTPConnection((router or self.url).removeprefix("http://"), timeout=120)
        try:
            connection.request(
                method,
                path,
                json.dumps(body) if isinstance(body, dict) else body,
                {"Authorization": "Bearer " + self.token, **dict(headers)},
            )
            answer = connection.getresponse()
            return answer.status, answer.headers, answer.read().decode(errors="replace")
        finally:
            connection.close()

    def show(self, actor, router=None):
        status, _, body = self.call("GET", "/v1/actors/" + actor, router=router)
        if status != 200:
            raise Unable(f"GET of {actor}: {status} {body}")
        return json.loads(body)

    def node(self, code, timeout=200):
        """Runs a module of JavaScript that may import E2B's packages. Returns the JSON of its last line, and prints the others."""
        done = subprocess.run(
            [os.path.abspath("build/node"), "--input-type=module", "-e", f"const control = {json.dumps(CONTROL)}\n" + code],
            cwd="test/e2b/packages",
            env=self.env,
            capture_output=True,
            text=True,
            timeout=timeout,
        )
        *lines, last = done.stdout.strip().splitlines() or [""]
        print(*lines, sep="\n", end="\n" if lines else "")
        if done.returncode and re.search(r"^(ReferenceError|SyntaxError(?!.*JSON))|ERR_MODULE_NOT_FOUND", done.stderr, re.M):
            raise SyntaxError(done.stderr)
        if done.returncode:
            raise Unable("node: " + last + done.stderr[-600:])
        return json.loads(last)
