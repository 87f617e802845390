"""A call with the Torpor-Uid of a deleted actor must spare the next actor of that id.

A cancellation of the first actor's timer arrives after the id has been used again. --control leaves that late call out.
"""

from rigs.notes import Cluster
from rigs.script import CONTROL, main, need, until


def test():
    with Cluster() as cluster:
        cluster.template("app")
        cluster.create("alice", "app")
        old = {"Torpor-Uid": cluster.must("GET", "/v1/actors/alice").head["torpor-uid"]}
        cluster.must("DELETE", "/v1/actors/alice", head=old)
        cluster.create("alice", "app")
        need(cluster.op("alice", "timer=report%3D4s").ok, "the timer was not set")
        late = "was not sent" if CONTROL else f"got {cluster.call('DELETE', '/v1/actors/alice/timers/report', head=old).status}"
        print("a GET with the old uid gets", cluster.call("GET", "/v1/actors/alice", head=old).status)
        fired = until(lambda: any(note[2] == "fired" for note in cluster.notes("alice")), 15, 0.5)
        return fired, f"the cancellation with the old uid {late}, and the new actor's timer {'fired' if fired else 'never fired'}"


main(test)
