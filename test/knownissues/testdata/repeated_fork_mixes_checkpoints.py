"""A fork is safe to repeat with its key, its forks are all of one checkpoint, and they hold nothing that came after it.

One of two forks is deleted, the source goes on, and the call is repeated with its key. --control deletes no fork.
"""

from rigs.deployed import Cluster
from rigs.script import CONTROL, main, need, say


def test():
    c = Cluster()
    c.alone()
    c.template()
    c.create("source", "notes = ['before']")

    def fork():
        return c.call("POST", "/v1/actors/source/fork", {"ids": ["one", "two"]}, Idempotency_Key="the-fork")

    first = fork()
    say("the fork:", first)
    need(first.status == 201, f"the fork got {first}")
    if not CONTROL:
        c.must("DELETE", "two")
    c.run("source", "notes.append('after')", Torpor_Durable="true")
    again = fork()
    say("its repeat:", again)
    seen = {name: c.ask(name, "out = notes").json.get("out") for name in ("one", "two")}
    return "after" not in (
        seen["two"] or []
    ), f"the repeat answered {again.status} with checkpoint {again.json.get('checkpoint')}, and the forks hold {seen}"


main(test)
