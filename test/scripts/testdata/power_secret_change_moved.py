"""The folder of a stopped `torpor up` gets a new path, and its secret is changed before it has started there."""
from powerlib import *


def scene():
    a, b = TMP + "/a", TMP + "/b"
    s = Server(a, "--nodes", "2", wait=False)
    assert s.wait(180), s.output()
    s.must("PUT", "/v1/secrets/kept", {"value": "v"}, {"Torpor-Wait": "1m"}, limit=90)
    s.stop(120)
    os.rename(a, b)
    old = open(b + "/secret").read()
    change = subprocess.Popen([TORPOR, "secret", "change", "--dir", b])
    try:
        change.wait(180)
    except subprocess.TimeoutExpired:
        change.terminate()
        change.wait()
    if change.returncode or open(b + "/secret").read() == old:
        return "the secret was not changed: " + open(b + "/store-1/log").readlines()[-1]
    s = Server(b, wait=False)
    if not s.wait(180):
        return "the cluster does not start: " + s.output()
    if "kept" not in s.must("GET", "/v1/secrets", None, {"Torpor-Wait": "1m"}, limit=90):
        return "the cluster has lost what it had"


main(scene)
