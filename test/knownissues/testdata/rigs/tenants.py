"""A small cluster with callers for its tenants, a webhook's server, and a guest that runs the Python which it is sent."""

import http.client
import http.server
import json
import os
import shutil
import subprocess
import tempfile
import threading

from rigs.script import TORPOR, Unable, until

MiB, GiB = 1 << 20, 1 << 30

# The guest runs a request's body, and answers with what that has left in `out`. It may add to `headers`.
GUEST = """
import os, time, threading, traceback
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
class Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        names = dict(globals(), out="", headers={})
        try:
            exec(self.rfile.read(int(self.headers["Content-Length"])), names)
        except Exception:
            names["out"] = traceback.format_exc()
        body = str(names["out"]).encode()
        self.send_response(200)
        for name, value in names["headers"].items():
            self.send_header(name, value)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)
    def log_message(*_): pass
kept = {}
ThreadingHTTPServer(("", 8080), Handler).serve_forever()
"""
COMMAND = ["python3", "-c", GUEST]


class Receiver:
    """A webhook's server on loopback. status_for gives the status of each event."""

    def __init__(self, status_for=lambda event: 204):
        self.tried, self.taken = tried, taken = [], []

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                event = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                status = status_for(event)
                tried.append(event)
                if status < 300:
                    taken.append(event)
                self.send_response(status)
                self.send_header("Content-Length", "0")
                self.end_headers()

            def log_message(*_):
                pass

        http.server.ThreadingHTTPServer.request_queue_size = 128
        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.address = f"127.0.0.1:{server.server_port}"
        self.url = f"http://{self.address}/"


class Answer:
    def __init__(self, status, headers, text):
        self.status, self.headers, self.text = status, headers, text
        self.code = headers.get("Torpor-Error", "")

    @property
    def json(self):
        return json.loads(self.text)

    @property
    def ok(self):
        return 200 <= self.status < 300

    def __repr__(self):
        return f"{self.status} {self.code}: {self.json['detail']:.260}" if self.code else f"{self.status} {self.text.strip():.260}"


class Caller:
    """Calls one router with one token."""

    def __init__(self, cluster, token, router=0):
        self.cluster, self.token, self.router = cluster, token, router

    def call(self, method, path, body=None, headers=(), timeout=150):
        """The status is 0 if there was no answer."""
        connection = http.client.HTTPConnection(self.cluster.routers[self.router].removeprefix("http://"), timeout=timeout)
        try:
            connection.request(
                method,
                path,
                json.dumps(body) if isinstance(body, dict) else body,
                {"Authorization": "Bearer " + self.token, **dict(headers)},
            )
            response = connection.getresponse()
            return Answer(response.status, response.headers, response.read().decode(errors="replace"))
        except (OSError, http.client.HTTPException) as error:
            return Answer(0, {}, repr(error))
        finally:
            connection.close()

    def must(self, method, path, body=None, headers=()):
        answer = self.call(method, path, body, {"Torpor-Wait": "2m", **dict(headers)})
        if not answer.ok:
            raise Unable(f"{method} {path}: {answer}")
        return answer

    def attempt(self, *args, timeout=200, **options):
        """Runs the command line."""
        env = dict(os.environ, TORPOR_URL=self.cluster.routers[self.router], TORPOR_TOKEN=self.token, HOME=self.cluster.temp)
        return subprocess.run(
            [TORPOR, *args],
            env=env,
            text=True,
            timeout=timeout,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            **options,
        )

    def torpor(self, *args):
        done = self.attempt(*args)
        if done.returncode:
            raise Unable(f"torpor {' '.join(args):.80}: {done.stdout[-400:]}")
        return done.stdout

    def template(self, name, *flags):
        self.torpor("template", "create", name, "--rootfs", "build/python.tar", *flags, "--", *COMMAND)

    def derive(self, name, parent, tar=b"", **spec):
        """Asks for a template that starts with the files of another."""
        return self.call("PUT", "/v1/templates/" + name, json.dumps({"command": COMMAND, "from": parent, **spec}).encode() + b"\n" + tar)

    def create(self, actor, template, **more):
        return self.must("PUT", "/v1/actors/" + actor, {"template": template, **more})

    def run(self, actor, code, headers=()):
        return self.must("POST", f"/v1/actors/{actor}/http/", code, headers).text

    def new_token(self, **scope):
        return Caller(self.cluster, self.must("POST", "/v1/tokens", scope).json["token"], self.router)

    def tenant(self, name, **settings):
        """Makes a tenant, and returns a caller that has its token."""
        self.must("PUT", "/v1/tenants/" + name, settings)
        return self.new_token(tenant=name)

    def usage(self, tenant):
        return self.must("GET", f"/v1/tenants/{tenant}/usage").json

    def is_full(self, tenant):
        return self.must("GET", "/v1/tenants/" + tenant).json["full"]


class Cluster:
    def __init__(self, nodes=1, workers=4, flags=()):
        self.temp, self.up = tempfile.mkdtemp(), None
        self.dir = self.temp + "/cluster"
        self.flags = ["--nodes", str(nodes), "--workers", str(workers), *flags]

    def __enter__(self):
        try:
            self.start()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.stop()
        shutil.rmtree(self.temp)

    def start(self):
        with open(self.temp + "/log", "a") as log:
            self.up = subprocess.Popen(
                [
                    TORPOR,
                    "up",
                    "--dir",
                    self.dir,
                    "--port",
                    "0",
                    "--node-memory",
                    "2GiB",
                    "--node-cache",
                    "512MiB",
                    "--deny-egress",
                    "0.0.0.0/0,::/0",
                    *self.flags,
                ],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )
        if not until(lambda: os.path.exists(self.dir + "/cluster.json") or self.up.poll() is not None, 120) or self.up.poll() is not None:
            raise Unable("the cluster did not start: " + open(self.temp + "/log").read()[-300:])
        self.routers = self.listing()["routers"]
        self.admin = Caller(self, self.listing()["token"])

    def listing(self):
        with open(self.dir + "/cluster.json") as file:
            return json.load(file)

    def nodes(self):
        return [p for p in self.listing()["processes"] if p["role"] == "node"]

    def stop(self):
        if self.up:
            self.up.terminate()
            self.up.wait()
            self.up = None
