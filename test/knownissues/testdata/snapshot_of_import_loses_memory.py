"""The actors of a snapshot have its memory, and stay on its sandbox build.

An actor is imported, and a snapshot is made of it before it has run. Then the sandbox build is upgraded. --control sends one request
before the snapshot.
"""

from rigs.deployed import Cluster, two_builds
from rigs.script import CONTROL, main, need


def test():
    c = Cluster()
    old, new, use = two_builds(c)
    c.alone()
    c.template()
    c.create("a", "state = 'kept'")
    c.must("POST", "b/import", c.must("POST", "a/export").body)
    if CONTROL:
        c.run("b", "")
    c.must("POST", "b/snapshot", {"name": "snap"})
    need(c.create("before", "out = globals().get('state')", "snap") == "kept", "the snapshot never had the memory")
    for actor in "a", "b", "before":
        c.must("DELETE", actor)
    c.restart(meanwhile=lambda: use(new))
    c.must("PUT", "after", {"template": "snap"})
    answer = c.must("POST", "after/http/", "out = globals().get('state')")
    return (
        answer.json["out"] == "kept",
        f"before the upgrade an actor of the snapshot had 'kept', and after it one gets {answer}, with {answer.rollbacks} rollbacks",
    )


main(test)
