"""Lost lists exactly what is undone. With --control there is no rewind to the earlier snapshot."""

from rigs.faults import Cluster
from rigs.script import CONTROL, main


def begin(c, *flags, nodes="1"):
    c.start("--nodes", nodes, "--checkpoint-every", "1s" if "--concurrent" in flags else "10s")
    c.template("app", *flags)
    c.must("PUT", "/v1/actors/a", {"template": "app"})
    ask(c)


def ask(c, query="", **more):
    return c.must("POST", "/v1/actors/a/http/do?audit=1&" + query, Torpor_Wait="60s", **more)


def steer(c, op, body=b"", **more):
    return c.must("POST", "/v1/actors/a/" + op, body, Torpor_Wait="60s", **more)


def is_lost(c, seq):
    return any(r["first_seq"] <= seq <= r["last_seq"] for r in c.must("GET", "/v1/actors/a").json()["lost"])


def test():
    c = Cluster()
    begin(c)
    steer(c, "snapshot", {"name": "early"})
    answer = ask(c)
    steer(c, "snapshot", {"name": "late"})
    for name in ["late"] if CONTROL else ["early", "late"]:
        steer(c, "rewind", {"snapshot": name})
    has, listed = answer.json()["last"] in ask(c).body.decode(), is_lost(c, answer.number("seq"))
    return has != listed, f"the guest has the request's work: {has}; lost lists it: {listed}"


main(test)
