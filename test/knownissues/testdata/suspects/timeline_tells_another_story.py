#!/usr/bin/env python3
"""The timeline, which the dashboard and `actor timeline` put into words, must tell what happened. The argument chooses the case.

rewind (DSH-1): a rewind must not end a stay as a reboot does.
fork (DSH-2): a new fork's timeline must name its source.
rebase (DSH-3): a rebased actor's timeline must name its old template.
sleeper (DSH-6): the rewind of a sleeper runs no guest, so it must add no wake.
"""
from rig import Cluster, case, main, need


def timeline(c, actor):
    return c.must("GET", actor + "/timeline")


def rewind(c):
    c.must("POST", "source/snapshot", {"name": "earlier"})
    c.run("source", "mem['later'] = 1")
    c.must("POST", "source/rewind", {"snapshot": "earlier"})
    need(c.run("source", "out = list(mem)") == ["first"], "the memory has not come back")
    ends = [stay.get("end") for stay in timeline(c, "source").json["stays"]]
    return "rebooted" not in ends, f"after a rewind and no reboot, the stays have ended as {ends}"


def fork(c):
    c.must("POST", "source/fork", {"ids": ["copy"]})
    told = timeline(c, "copy")
    return b'"source"' in told.body, f"a new fork has the epoch {told.json['actor']['epoch']}, and the stays {told.json['stays']}"


def rebase(c):
    c.template(name="new")
    c.run("source", "append('/kept/file', 'line')")
    answer = c.rebase("source", "new", "/kept")
    need(answer.status == 200, answer)
    told = timeline(c, "source")
    return b'"old"' in told.body, f"after a rebase, the stays have ended as {[stay.get('end') for stay in told.json['stays']]}"


def sleeper(c):
    def wakes():
        return sum(sum(stay["wakes"].values()) for stay in timeline(c, "source").json["stays"])

    c.must("POST", "source/snapshot", {"name": "earlier"})
    c.must("POST", "source/pause?drop=true")
    before = wakes()
    c.must("POST", "source/rewind", {"snapshot": "earlier"})
    return wakes() == before, f"the rewind of a sleeper took its wakes from {before} to {wakes()}"


def test():
    c = Cluster()
    c.alone()
    c.template(name="old")
    c.create("source", "mem['first'] = 1", template="old")
    return globals()[case("rewind", "fork", "rebase", "sleeper")](c)


main(test)
