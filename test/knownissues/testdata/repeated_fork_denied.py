"""A fork is safe to repeat with its key, and the repeat says what became of it.

The source is deleted between a fork and its repeat. --control leaves the source alone.
"""

from rigs.deployed import Cluster
from rigs.script import CONTROL, main, need


def test():
    c = Cluster()
    c.alone()
    c.template()
    c.create("source", "notes = ['before']")

    def fork():
        return c.call("POST", "/v1/actors/source/fork", {"ids": ["one"]}, Idempotency_Key="the-fork")

    first = fork()
    need(first.status == 201, f"the fork got {first}")
    if not CONTROL:
        c.must("DELETE", "source")
    again = fork()
    return again.status == 200, f"the fork exists, and holds {c.run('one', 'out = notes')}. Its repeat got {again}"


main(test)
