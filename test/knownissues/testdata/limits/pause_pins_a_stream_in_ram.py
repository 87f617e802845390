#!/usr/bin/env python3
"""Two commands of 400 MiB stream their output on a node with room for one. A pause with a long wait is sent to one of them.

The other must go on having turns. The control sends no pause.
"""
import collections
import socket
import time

from load import Load
from rig import CONTROL, Unable, encode, main, spawn, until

SECONDS = 80


def test(c):
    c.start("--workers", "3", "--node-memory", "1GiB", "--node-cache", "2GiB")
    c.template("build", "--env", "WORDS=16")
    load, names, heard = Load(c), [f"build-{i}" for i in range(2)], collections.defaultdict(list)
    c.create("build", *names)
    load.each(lambda name: load.ask(name, "size=400", wait=60), names, 1)

    def follow(name):
        with socket.create_connection(c.nodes[0].router) as conn:
            headers = {"Authorization": "Bearer " + c.token, "Torpor-Wait": "100s"}
            conn.sendall(encode("GET", f"/v1/actors/{name}/http/r?stream=100000&read=400&cpu=100", headers, b""))
            while conn.recv(4096) and not load.over:
                heard[name].append(time.time())
    for name in names:
        spawn(follow, name)
    if not until(lambda: all(len(heard[name]) > 3 for name in names), 60):
        raise Unable("the streams did not begin")
    paused = max(names, key=lambda name: heard[name][-1])
    if not CONTROL:
        spawn(c.call, "POST", f"/v1/actors/{paused}/pause", Torpor_Wait="5m", patience=SECONDS + 5)
    began = time.time()
    time.sleep(SECONDS)
    times = {name: [began, *(t for t in heard[name] if t > began), time.time()] for name in names}
    gaps = {name: round(max(b - a for a, b in zip(at, at[1:])), 1) for name, at in times.items()}
    load.over = True
    return max(gaps.values()) < 40, f"in {SECONDS} s the longest silences were {gaps}" + ("" if CONTROL else f", and the pause was for {paused}")


main(test)
