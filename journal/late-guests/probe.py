"""Asks each router of a local cluster for /healthz for some seconds, and prints the times. Arguments: cluster.json, seconds."""

import http.client
import json
import sys
import time

with open(sys.argv[1]) as f:
    routers = [http.client.HTTPConnection(url.removeprefix("http://")) for url in json.load(f)["routers"]]
took: list[float] = []
end = time.monotonic() + float(sys.argv[2])
while time.monotonic() < end:
    for router in routers:
        began = time.monotonic()
        router.request("GET", "/healthz")
        router.getresponse().read()
        took.append(1000 * (time.monotonic() - began))
    time.sleep(0.05)
took.sort()
print(f"{len(took)} answers: p50 {took[len(took) // 2]:.0f} ms, p99 {took[len(took) * 99 // 100]:.0f}, worst {took[-1]:.0f}")
