#!/usr/bin/env python3
"""A client sends its input on an upgraded connection, closes its half, and reads. The guest sends a byte for each 100 ms that it computes.

Other actors take turns in RAM with it. The stream must come whole. In the control, the client keeps its half open.
"""
import socket
import time

from load import Load
from rig import CONTROL, Unable, encode, main

PARTS = 300


def test(c):
    c.start("--workers", "3", "--node-memory", "1GiB", "--node-cache", "2GiB")
    c.template("build", "--env", "WORDS=16")
    load, names, results = Load(c), [f"build-{i}" for i in range(4)], []
    c.create("build", *names)
    load.each(lambda name: load.ask(name, "size=300", wait=60), names, 1)

    def job(name):
        headers = {"Authorization": "Bearer " + c.token, "Connection": "Upgrade", "Upgrade": "websocket", "Torpor-Wait": "100s"}
        with socket.create_connection(c.nodes[0].router) as conn:
            conn.settimeout(150)
            conn.sendall(encode("GET", f"/v1/actors/{name}/http/r?upgrade={PARTS}&input=1000&read=300&cpu=100", headers, b""))
            reader = conn.makefile("rb")
            if b" 101 " not in reader.readline():
                return
            while reader.readline() != b"\r\n":
                pass
            conn.sendall(b"x" * 1000)
            if not CONTROL:
                conn.shutdown(socket.SHUT_WR)
            got, last, gap, end = b"", time.time(), 0, "end of file"
            try:
                while part := reader.read1(4096):
                    got, gap, last = got + part, max(gap, time.time() - last), time.time()
                    if got.endswith(b"\n"):
                        break
            except OSError as error:
                end = str(error)
            load.say(f"{name}: {got.count(b'.')} of {PARTS} parts, then {end} after {time.time() - last:.1f} s; longest gap before that {gap:.1f} s")
            results.append(got.endswith(b"done 1000\n"))
    load.each(job, names, len(names))
    if len(results) < len(names):
        raise Unable("not every connection was upgraded")
    counts = [c.must("GET", "/v1/actors/" + name).json()["rollbacks"] for name in names]
    return all(results), f"{results.count(False)} of {len(results)} streams were cut, with no fault; rollbacks {counts}"


main(test)
