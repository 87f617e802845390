"""Adds to agent.py: TLS with E2B_DOMAIN, cuts of links, and JavaScript that asks for faults with `await rig.METHOD(...)`."""

import http.server
import json
import os
import signal
import ssl
import subprocess
import threading
import time
import urllib.error
import urllib.request

from rigs import agent
from rigs.script import TESTDATA, Unable, until

PRELUDE = r"""
import { Sandbox } from 'e2b'
const sleep = (seconds) => new Promise((resolve) => setTimeout(resolve, seconds * 1000))
const outcome = (call) => call.then((value) => value ?? null, (error) => `${error.name}: ${error.message}`.slice(0, 200))
const rig = new Proxy({}, { get: (_, name) => async (...args) => {
  const answer = await fetch(process.env.RIG_URL + name, { method: 'POST', body: JSON.stringify(args) })
  if (!answer.ok) throw new Error('the rig: ' + await answer.text())
  return answer.json()
} })
const finish = (saw) => process.stdout.write(JSON.stringify(saw) + '\n', () => process.exit(0))
"""


def run(*argv, **options):
    return subprocess.run(argv, **{"check": True, "capture_output": True, "text": True, **options}).stdout


class Cluster(agent.Cluster):
    def __init__(self, nodes=1, flags=(), template=(), tls=False):
        super().__init__(nodes, flags, template)
        self.tls, self.cert, self.key, self.revived = tls, self.temp + "/cert.pem", self.temp + "/key.pem", {}
        run(
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "ec",
            "-pkeyopt",
            "ec_paramgen_curve:P-256",
            "-nodes",
            "-subj",
            "/CN=torpor",
            "-keyout",
            self.key,
            "-out",
            self.cert,
            "-addext",
            "subjectAltName=DNS:*.sandboxes.test,IP:127.0.0.1",
        )
        if tls:
            self.flags = (*flags, "--tls-cert", self.cert, "--tls-key", self.key)
        self.env.update(
            TORPOR_CA=self.cert,
            NODE_EXTRA_CA_CERTS=self.cert,
            KEY_FILE=self.key,
            NODE_OPTIONS="--import " + TESTDATA + "/rigs/wildcard.mjs",
        )

    def start(self):
        super().start()
        self.env["ROUTERS"] = " ".join(self.routers)
        if self.tls:
            del self.env["E2B_API_URL"], self.env["E2B_SANDBOX_URL"]
            self.env["E2B_DOMAIN"] = "sandboxes.test:" + self.url.rpartition(":")[2]

    def __exit__(self, *_):
        super().__exit__()

    def call(self, method, path, body=None, headers=(), router=None):
        request = urllib.request.Request(
            (router or self.url) + path,
            json.dumps(body).encode() if body is not None else None,
            {"Authorization": "Bearer " + self.token, **dict(headers)},
            method=method,
        )
        try:
            answer = urllib.request.urlopen(request, timeout=120, context=ssl.create_default_context(cafile=self.cert))
        except urllib.error.HTTPError as error:
            answer = error
        return answer.status, dict(answer.headers), answer.read().decode(errors="replace")

    def process(self, name):
        return next(p for p in self.listing()["processes"] if p["name"] == name)

    def signal(self, name, how):
        os.kill(self.revived[name].pid if name in self.revived else self.process(name)["pid"], getattr(signal, how))

    def revive(self, name):
        child = self.revived[name] = subprocess.Popen(
            self.process(name)["argv"], stdin=subprocess.DEVNULL, stdout=self.log, stderr=self.log
        )
        threading.Thread(target=child.wait, daemon=True).start()

        def serves():
            try:
                return self.call("GET", "/v1/nodes", router=self.process(name).get("router"))[0] == 200
            except OSError:
                return False

        if not until(serves, 90):
            raise Unable(name + " did not come back")

    def crash(self, name):
        self.signal(name, "SIGKILL")
        time.sleep(1)
        self.revive(name)

    def cut(self, sender, receiver, lose=True):
        """With --netns, has all packets from one process to another, or to an address, vanish."""
        address = receiver
        if not receiver[0].isdigit():
            address = json.loads(run("ip", "-n", self.process(receiver)["netns"], "-j", "-4", "addr", "show", "eth0"))[0]["addr_info"][0][
                "local"
            ]
        what = ["replace", address, "lladdr", "02:00:00:00:00:01", "nud", "permanent"] if lose else ["del", address]
        run("ip", "-n", self.process(sender)["netns"], "neigh", *what, "dev", "eth0", check=lose)

    def js(self, code, timeout=280):
        cluster = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                try:
                    status, body = (
                        200,
                        json.dumps(getattr(cluster, self.path[1:])(*json.loads(self.rfile.read(int(self.headers["Content-Length"]))))),
                    )
                except Exception as error:
                    status, body = 500, repr(error)
                self.send_response(status)
                self.end_headers()
                self.wfile.write(body.encode())

            def log_message(self, *_):
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.env["RIG_URL"] = f"http://127.0.0.1:{server.server_port}/"
        try:
            return self.node(PRELUDE + code, timeout)
        finally:
            server.shutdown()
