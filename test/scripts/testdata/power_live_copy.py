"""The folder of a running `torpor up` is copied, and the copy is started beside it, as someone does to try a backup."""
from powerlib import *


def scene():
    a, b = TMP + "/a", TMP + "/b"
    one = Server(a)
    assert one.up, one.output()
    run("cp", "-a", a, b)
    two = Server(b, port=10)
    say("the copy has started:", two.up)
    if one.call("GET", "/healthz")[0] != 200:
        return "the copy has stopped the original: " + one.output(2)


main(scene)
