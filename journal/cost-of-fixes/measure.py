#!/usr/bin/env python3
"""Times common calls to one small actor, one after another. Run it as root from the top of a checkout, after `make build rootfs`."""
import os, statistics, sys, time

sys.dont_write_bytecode = True
sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../test/scripts/testdata"))
from promises_rig import Cluster

for nodes in 1, 4:
    with Cluster(nodes) as cluster:
        cluster.make_counter("a")

        def timed(path, **headers):
            began = time.perf_counter()
            status, _, body = cluster.call("POST", "/v1/actors/a/" + path, headers=headers)
            assert status == 200, body
            return (time.perf_counter() - began) * 1000

        timed("http/")
        times = {"request": [timed("http/") for _ in range(300)], "durable": [timed("http/", **{"Torpor-Durable": "true"}) for _ in range(40)],
                 "pause": [], "wake from RAM": [], "wake from store": []}
        for _ in range(40):
            times["pause"].append(timed("pause"))
            times["wake from RAM"].append(timed("http/"))
        for _ in range(20):
            timed("pause?drop=true")
            times["wake from store"].append(timed("http/"))
        print(f"{nodes} node(s), median ms:", ", ".join(f"{name} {statistics.median(ms):.1f}" for name, ms in times.items()), flush=True)
