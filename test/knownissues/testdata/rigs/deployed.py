"""A lone node, or a cluster as docs/deploy.md starts it, and a bucket on loopback."""

import hashlib
import http.client
import http.server
import json
import os
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from urllib.parse import parse_qsl, unquote, urlsplit

from rigs.script import RELEASES, ROOT, TESTDATA, TORPOR, cleanups, need, until

# This release stores format 5.
OLD_RELEASE = RELEASES + "/444f62709f5cf941f07310cc05da5212b3bd40e7"


class Answer:
    def __init__(self, status, headers, body, took):
        self.status, self.headers, self.body, self.took = status, headers, body, took
        try:
            self.json = dict(json.loads(body))
        except (ValueError, TypeError):
            self.json = {}
        self.rollbacks = int(headers.get("Torpor-Rollbacks") or 0)

    def __repr__(self):
        return f"{self.status} after {self.took:.1f} s {(self.json.get('detail') or self.body.decode(errors='replace').strip())[:400]}"


class Process:
    def __init__(self, cluster, name, *args):
        self.name, self.args, self.folder, self.process, self.program = name, args, f"{cluster.folder}/{name}", None, cluster.program

    def start(self):
        with open(self.folder + ".log", "a") as log:
            argv = [self.program, *self.args, "--name", self.name, "--dir", self.folder]
            self.process = subprocess.Popen(argv, stdout=log, stderr=log, stdin=subprocess.DEVNULL, start_new_session=True)

    def alive(self):
        return self.process is not None and self.process.poll() is None

    def send(self, how):
        if self.alive():
            self.process.send_signal(how)

    def stop(self, how=signal.SIGKILL, patience=60):
        self.send(how)
        if not until(lambda: not self.alive(), patience, 0.05):
            self.process.kill()
            self.process.wait()

    def wipe(self):
        shutil.rmtree(self.folder, ignore_errors=True)


class Cluster:
    """Call alone or deploy to start it."""

    def __init__(self, program=TORPOR):
        os.umask(0o077)
        os.environ.update(AWS_ACCESS_KEY_ID="torpor", AWS_SECRET_ACCESS_KEY="not-a-secret", AWS_REGION="us-east-1")
        self.program = program
        self.folder = tempfile.mkdtemp()
        self.secret = ["--secret-file", self.folder + "/secret"]
        self.join = ["--join", "127.0.0.1,127.0.0.2,127.0.0.3", *self.secret]
        self.members, self.stores, self.nodes, self.env = [], {}, [], dict(os.environ)
        with open(self.folder + "/secret", "w") as f:
            f.write(self.torpor("secret", "new").stdout)
        self.token = self.torpor("secret", "token", *self.secret).stdout.strip()
        self.env.update(
            TORPOR_URL="http://127.0.0.1:7420", TORPOR_TOKEN=self.token, HOME=self.folder, XDG_CACHE_HOME=self.folder + "/cache"
        )
        cleanups.append(self.close)

    def torpor(self, *args, check=True, timeout=150, program=None):
        done = subprocess.run(
            [program or self.program, *args], stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=timeout, env=self.env
        )
        need(done.returncode == 0 or not check, f"torpor {' '.join(args[:3])}: {done.stderr}")
        return done

    def add_node(self, *flags):
        i = len(self.nodes) + 1
        self.nodes.append(
            Process(
                self,
                f"node{i}",
                "node",
                "--listen",
                f"127.0.0.{i}:7420",
                "--workers",
                "2",
                "--node-memory",
                "1GiB",
                "--node-cache",
                "300MiB",
                "--deny-egress",
                "0.0.0.0/0,::/0",
                *flags,
            )
        )
        return self.nodes[-1]

    def add_store(self, name, machine, *flags):
        host = f"127.0.0.{len(self.stores) + 1}"
        with open(self.folder + "/join", "a") as f:
            f.write(f"store {name} {host}:7640\n")
        self.stores[name] = Process(self, name, "store", "--machine", machine, "--host", host, "--port", "7640", *self.join, *flags)
        return self.stores[name]

    def alone(self, *node_flags):
        """Starts one node, with its own registry and a folder as its store."""
        self.add_node(*self.secret, *node_flags).start()
        self.where = ["--dir", self.nodes[0].folder, *self.secret]
        self.await_node()

    def await_node(self, node=1):
        need(until(lambda: self.call("GET", "/readyz", node=node).status == 200, 90, 0.1), "the node did not start")

    def restart(self, *more_flags, how=signal.SIGTERM, meanwhile=lambda: None):
        """Stops or kills the lone node, and starts it again."""
        node = self.nodes[0]
        node.stop(how)
        meanwhile()
        node.args += more_flags
        node.start()
        self.await_node()

    def up(self, name):
        """Starts `torpor up` on a folder that a restore has filled, in place of the lone node. Returns its process."""
        with open(f"{self.folder}/{name}.log", "w") as log:
            up = subprocess.Popen(
                [
                    TORPOR,
                    "up",
                    "--dir",
                    f"{self.folder}/{name}",
                    "--workers",
                    "2",
                    "--node-memory",
                    "1GiB",
                    "--node-cache",
                    "300MiB",
                    "--deny-egress",
                    "0.0.0.0/0,::/0",
                ],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=self.env,
            )
        cleanups.append(lambda: (up.terminate(), up.send_signal(signal.SIGINT), up.wait()))
        self.await_node()
        return up

    def deploy(self, *node_flags, nodes=1, found=("cluster", "init")):
        """Starts three members, the store servers that were added or else four, and the nodes."""
        self.where = self.join
        for i in (1, 2, 3):
            self.members.append(
                Process(self, f"member{i}", "registry", "--members", "member1=127.0.0.1,member2=127.0.0.2,member3=127.0.0.3", *self.secret)
            )
        for i in () if self.stores else (1, 2, 3, 4):
            self.add_store(f"s{i}", f"m{i}")
        for p in self.members + list(self.stores.values()):
            p.start()
        if found:  # Format 3 has no such step.
            self.torpor(*found, *self.join)
        for i in range(1, nodes + 1):
            self.add_node("--machine", f"m{i}", "--host", f"127.0.0.{i}", *self.join, *node_flags).start()
        need(self.ready(), "the cluster did not become ready")

    def ready(self, wait="2m"):
        return self.torpor("ready", "--nodes", str(len(self.nodes)), "--wait", wait, check=False).returncode == 0

    def check(self):
        return self.torpor("store", "check", *self.where, check=False)

    def template(self, *flags, name="t"):
        self.torpor(
            "template",
            "create",
            name,
            "--rootfs",
            ROOT + "/build/python.tar",
            "--memory",
            "512MiB",
            "--disk",
            "256MiB",
            "--copy",
            TESTDATA + "/guests/runs_code.py:/guest.py",
            *flags,
            "--",
            "python3",
            "/guest.py",
        )

    def call(self, method, path, body=None, node=1, timeout=90, **headers):
        """The status is 0 if there was no answer."""
        began = time.time()
        connection = http.client.HTTPConnection(f"127.0.0.{node}", 7420, timeout=timeout)
        headers = {name.replace("_", "-"): value for name, value in headers.items()}
        try:
            connection.request(
                method, path, json.dumps(body) if isinstance(body, dict) else body, {"Authorization": "Bearer " + self.token, **headers}
            )
            answer = connection.getresponse()
            return Answer(answer.status, answer.headers, answer.read(), time.time() - began)
        except (OSError, http.client.HTTPException) as error:
            return Answer(0, {}, repr(error).encode(), time.time() - began)
        finally:
            connection.close()

    def must(self, method, path, body=None, **headers):
        answer = self.call(method, "/v1/actors/" + path, body, **{"Torpor_Wait": "1m", **headers})
        need(200 <= answer.status < 300, f"{method} {path}: {answer}")
        return answer

    def ask(self, actor, code, **options):
        """Has the guest run some Python. The answer's JSON has what that left in `out`."""
        return self.call("POST", f"/v1/actors/{actor}/http/", code, **options)

    def run(self, actor, code, **options):
        return self.must("POST", f"{actor}/http/", code, **options).json["out"]

    def create(self, actor, code="", template="t"):
        """Makes an actor, which runs the code and is saved."""
        self.must("PUT", actor, {"template": template})
        return self.run(actor, code, Torpor_Durable="true")

    def node_of(self, actor):
        return int(self.show(actor)["node"].removeprefix("node"))

    def leader(self):
        name = next(m["name"] for m in self.call("GET", "/v1/members").json["members"] if m["state"] == "leading")
        return next(m for m in self.members if m.name == name)

    def sdk(self):
        """Starts Node with E2B's SDK. Returns a function that runs the body of an async function there, and gives its outcome."""
        url = self.env["TORPOR_URL"]
        loop = """import { Sandbox } from 'e2b'; import { createInterface } from 'readline'; globalThis.Sandbox = Sandbox
            for await (const line of createInterface({ input: process.stdin })) {
                try { console.log(JSON.stringify(await (async () => {}).constructor(JSON.parse(line))() ?? null)) }
                catch (e) { console.log(JSON.stringify({ error: `${e.name}: ${e.message}` })) }
            }"""
        node = subprocess.Popen(
            [ROOT + "/build/node", "--input-type=module", "-e", loop],
            cwd=ROOT + "/test/e2b/packages",
            text=True,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env=dict(self.env, E2B_API_URL=url, E2B_SANDBOX_URL=url, E2B_API_KEY="e2b_" + self.token),
        )
        cleanups.append(node.kill)

        def run(code):
            print(json.dumps(code), file=node.stdin, flush=True)
            return json.loads(node.stdout.readline())

        return run

    def agent_template(self, *flags):
        self.torpor("template", "create", "box", "--rootfs", ROOT + "/build/python.tar", "--agent", "--disk", "512MiB", *flags)

    def show(self, actor):
        return self.call("GET", "/v1/actors/" + actor).json

    def cold_bytes(self, actor):
        return self.show(actor).get("usage", {}).get("cold_bytes", 0)

    def close(self):
        for p in self.members + list(self.stores.values()) + self.nodes:
            p.send(signal.SIGCONT)
        for node in self.nodes:
            node.send(signal.SIGTERM)
        until(lambda: not any(node.alive() for node in self.nodes), 15, 0.1)
        for node in self.nodes:
            node.stop()
            if node.process and node.process.returncode != 0:  # A node clears up at its start what its last run has left.
                node.start()
                time.sleep(3)
                node.stop(signal.SIGTERM, 10)
        for p in list(self.stores.values()) + self.members:
            p.stop()
        shutil.rmtree(self.folder, ignore_errors=True)


class Bucket:
    """An S3 service on loopback, with one bucket in RAM. While trouble is set, each call first asks it what to do."""

    def __init__(self):
        self.objects, self.trouble = {}, None
        bucket = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def send(self, status, body=b"", **headers):
                self.send_response(status)
                for name, value in {"Content_Length": len(body), "Last_Modified": "Sat, 09 Jan 2027 00:00:00 GMT", **headers}.items():
                    self.send_header(name.replace("_", "-"), str(value))
                self.end_headers()
                self.wfile.write(body)

            def refuse(self, status, code):
                self.send(status, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode())

            def serve(self):
                url = urlsplit(self.path)
                key, query = unquote(url.path).split("/", 2)[-1], dict(parse_qsl(url.query, keep_blank_values=True))
                body = self.rfile.read(int(self.headers.get("Content-Length") or 0))
                if bucket.trouble and bucket.trouble(self.command, key):
                    return self.refuse(503, "ServiceUnavailable")
                if "list-type" in query:
                    prefix = query.get("prefix", "")
                    found = sorted(
                        (k, len(v)) for k, v in list(bucket.objects.items()) if k.startswith(prefix) and "/" not in k[len(prefix) :]
                    )
                    rows = "".join(f"<Contents><Key>{k}</Key><Size>{n}</Size></Contents>" for k, n in found)
                    return self.send(
                        200,
                        f"<ListBucketResult><Prefix>{prefix}</Prefix><KeyCount>{len(found)}</KeyCount>"
                        f"<IsTruncated>false</IsTruncated>{rows}</ListBucketResult>".encode(),
                    )
                if self.command == "PUT":
                    if len(body) != int(self.headers.get("Content-Length") or 0):
                        return self.refuse(400, "IncompleteBody")
                    if self.headers.get("If-None-Match") and key in bucket.objects:
                        return self.refuse(412, "PreconditionFailed")
                    bucket.objects[key] = body
                    return self.send(200, ETag=f'"{hashlib.md5(body).hexdigest()}"')
                if self.command == "DELETE":
                    bucket.objects.pop(key, None)
                    return self.send(204)
                data = bucket.objects.get(key)
                if data is None:
                    return self.refuse(404, "NoSuchKey")
                if not self.headers.get("Range"):
                    return self.send(200, data, ETag='"1"')
                first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
                if first >= len(data):
                    return self.refuse(416, "InvalidRange")
                part = data[first : last + 1]
                self.send(206, part, ETag='"1"', Content_Range=f"bytes {first}-{first + len(part) - 1}/{len(data)}")

            do_GET = do_PUT = do_DELETE = serve

            def log_message(self, *_):
                pass

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 256

            def handle_error(self, *_):
                pass

        server = Server(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.url = f"s3://cold/tier?endpoint=http://127.0.0.1:{server.server_port}&region=us-east-1"

    def away(self):
        """Every call gets 503 from now on."""
        self.trouble = lambda *_: True

    def back(self):
        self.trouble = None

    def packs(self):
        return {k: len(v) for k, v in list(self.objects.items()) if "/catalog/" not in k and not k.endswith("if-none-match")}
