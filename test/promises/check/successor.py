"""The one fault that needs two registries: a lone node is cut off from its bucket, another takes the bucket over, and the link returns.

It is played after the cluster has stopped, with actors of its own, and goes into the same record.
"""
import contextlib
import json
import os
import shutil
import signal
import socket
import socketserver
import subprocess
import threading
import time

from cluster import CHECKPOINT_EVERY, ENV, Cluster, birth, wait_until
from load import Load, names

NAME = "replaced-node-returns"
USER, SECRET = "torpor", "not-a-secret"
KEYS = {**ENV, "AWS_ACCESS_KEY_ID": USER, "AWS_SECRET_ACCESS_KEY": SECRET}


class Link(socketserver.ThreadingTCPServer):
    """Passes connections on to the bucket. While it is cut each call fails at once, so the node is quick to use it when it returns."""
    daemon_threads = allow_reuse_address = True
    request_queue_size = 128

    def __init__(self, recorder, port, target):
        super().__init__(("127.0.0.1", port), LinkHandler)
        self.target, self.is_cut = ("127.0.0.1", target), False
        recorder.spawn(self.serve_forever)


class LinkHandler(socketserver.BaseRequestHandler):
    def handle(self):
        with contextlib.suppress(OSError), socket.create_connection(self.server.target) as bucket:
            threading.Thread(target=self.pass_answers, args=(bucket,), daemon=True).start()
            while data := self.request.recv(1 << 16):
                if self.server.is_cut:
                    self.request.sendall(b"HTTP/1.1 403 Forbidden\r\nConnection: close\r\nContent-Length: 0\r\n\r\n")
                    break
                bucket.sendall(data)
            bucket.shutdown(socket.SHUT_RDWR)

    def pass_answers(self, bucket):
        with contextlib.suppress(OSError):
            while data := bucket.recv(1 << 16):
                self.request.sendall(data)


@contextlib.contextmanager
def bucket(cluster, port):
    folder = os.path.join(cluster.disk, "bucket")
    os.mkdir(folder)
    argv = [os.path.abspath("bin/weed"), "-logtostderr", "server", "-s3", "-dir=" + folder, "-ip=127.0.0.1", "-ip.bind=127.0.0.1",
            "-master.peers=none", "-master.telemetry=false", "-volume.minFreeSpace=0", "-volume.max=20", "-master.volumeSizeLimitMB=100",
            "-s3.port.iceberg=0", "-s3.port.lance=0", f"-s3.localSocket={folder}/s3", f"-filer.localSocket={folder}/filer"]
    for i, part in enumerate(("s3", "filer", "master", "volume")):
        argv += [f"-{part}.port={port + 2 * i}", f"-{part}.port.grpc={port + 2 * i + 1}"]
    make = ["curl", "-fs", "-m", "5", "-X", "PUT", "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{USER}:{SECRET}",
            "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", f"http://127.0.0.1:{port}/packs"]
    with open(os.path.join(cluster.out, "bucket.log"), "w") as log:
        gateway = subprocess.Popen(argv, stdin=subprocess.DEVNULL, stdout=log, stderr=log, cwd=folder, env={**KEYS, "HOME": folder})
    try:
        if not wait_until(lambda: subprocess.run(make, capture_output=True, env=ENV).returncode == 0, 90, 0.3):
            raise RuntimeError("the bucket could not be made: see bucket.log")
        yield
    finally:
        gateway.kill()
        gateway.wait()


class Lone:
    """A node that stands alone. To a Load it is both the cluster and its one router."""
    command = Cluster.command

    def __init__(self, cluster, name):
        self.name, self.torpor, self.out, self.dir, self.nodes = name, cluster.torpor, cluster.out, os.path.join(cluster.disk, name), [self]
        self.up = self.pid = self.born = None
        os.mkdir(self.dir, 0o700)

    def start(self, store_port=None):
        listing = os.path.join(self.dir, "cluster.json")
        argv = [self.torpor, "up", "--dir", self.dir, "--port", "0", "--workers", "2", "--node-memory", "1GiB", "--node-cache", "192MiB",
                "--checkpoint-every", f"{CHECKPOINT_EVERY}s", "--deny-egress", "0.0.0.0/0,::/0"]
        if store_port:
            argv += ["--store", f"s3://packs/torpor?endpoint=http://127.0.0.1:{store_port}"]
        with open(os.path.join(self.out, f"up-{self.name}.log"), "w") as log:
            self.up = subprocess.Popen(argv, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=KEYS, start_new_session=True)
        wait_until(lambda: os.path.exists(listing) or self.up.poll() is not None, 120)
        if not os.path.exists(listing):
            raise RuntimeError(f"the {self.name} lone node did not serve: see up-{self.name}.log")
        with open(listing) as file:
            cluster = json.load(file)
        self.token, self.router, self.pid = cluster["token"], cluster["routers"][0].removeprefix("http://"), cluster["processes"][0]["pid"]
        self.born = birth(self.pid)

    def environment(self, _):
        return {**KEYS, "TORPOR_URL": "http://" + self.router, "TORPOR_TOKEN": self.token}

    def alive(self):
        return self.born is not None and birth(self.pid) == self.born

    def close(self):
        if self.alive():
            os.kill(self.pid, signal.SIGKILL)
        if self.up:
            self.up.terminate()
            wait_until(lambda: self.up.poll() is not None, 30)
            self.up.kill()
        with contextlib.suppress(OSError):
            shutil.copy(os.path.join(self.dir, "node-1", "log"), os.path.join(self.out, self.name + ".log"))


def play(recorder, cluster, witness, seed, make_template):
    port, subjects, over = cluster.port + 200, names("replaced", 4), threading.Event()
    with bucket(cluster, port), contextlib.closing(Lone(cluster, "first")) as first, contextlib.closing(Lone(cluster, "second")) as second:
        link = Link(recorder, port + 10, port)
        first.start(port + 10)
        make_template(first)
        load = Load(recorder, first, witness, seed)
        load.each(lambda subject: (load.create(subject), load.request(subject, durable=True)), subjects)

        def write(subject):
            while not over.wait(0.1) and first.alive():
                load.request(subject, {"pages": 256}, seconds=0, durable=True, wait=2, node=first)
        writers = [recorder.spawn(write, subject) for subject in subjects * 2]
        time.sleep(2)
        fault = recorder.begin("fault", name=NAME, level="harmful", taken_over=True)
        began, link.is_cut = fault["began"], True
        shutil.copy(os.path.join(first.dir, "secret"), second.dir)
        second.start(port)
        recorder.write("rebuild", began=began, ended=time.time(), old=False, store_away=False)
        recorder.write("replaced", router=first.name, at=time.time())
        writers += [recorder.spawn(write, subject) for subject in subjects]
        load.cluster = second
        # The other actors keep the heads that the first node's next commits would drop.
        load.request(subjects[0], durable=True)
        replaced = recorder.begin("down", how="replaced", process=first.name)
        link.is_cut = False
        time.sleep(5)
        over.set()
        first.close()
        for writer in writers:
            writer.join()
        recorder.end(replaced)
        recorder.end(fault)
        recorder.write("check", name="store-is-whole", at=time.time(), problem=second.command("store", "check", "--dir", second.dir))
        load.each(load.audit_from_the_store, subjects)
        load.each(load.delete, subjects)
        print(f"  {NAME}: {time.time() - began:.0f} s", flush=True)
