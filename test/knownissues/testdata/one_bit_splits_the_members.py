"""One rotten bit on the disk of one member of three must roll no actor back.

While the first member is down, one bit is flipped in the revision of one actor's record. It comes back. That actor and two others are
used, through the
sound members: one gets durable requests, and one is deleted. The other members are then restarted twice, one at a time. With
--control no bit is flipped.
"""

import glob
import re
import signal
import time

from rigs.faults import Cluster, run, wipe
from rigs.script import CONTROL, main, spawn, until


def flip(path, key):
    data, places = open(path, "rb").read(), {}
    for m in re.finditer(re.escape(bytes([10, len(key)]) + key) + rb"\x10[\x80-\xff]*[\x00-\x7f]\x18([\x80-\xff]*[\x00-\x7f])", data):
        places.setdefault(sum((byte & 127) << 7 * n for n, byte in enumerate(m[1])), []).append(m.start(1))
    with open(path, "r+b") as file:
        for at in places[max(places)]:  # Free pages may have stale copies of the newest version.
            file.seek(at)
            file.write(bytes([data[at] ^ (not CONTROL)]))


def test():
    c = Cluster()
    c.start("--nodes", "2", "--workers", "2", "--node-memory", "768MiB")
    c.template("app")
    last = {}

    def restart(member, meanwhile=lambda: None):
        if not until(lambda: c.states(c.nodes[0])["ready"], 30, 0.5):
            return print("the cluster is not ready, so", member.name, "is not restarted")
        member.end(signal.SIGTERM)
        meanwhile()
        time.sleep(2)
        member.revive()
        time.sleep(3)

    def use(name):
        last[name] = c.must("POST", f"/v1/actors/{name}/http/do", Torpor_Wait="60s", Torpor_Durable="true")
        return c.must("POST", f"/v1/actors/{name}/pause", Torpor_Wait="60s").json()["checkpoint"]

    for name in ("rotten", "other", "deleted"):
        c.must("PUT", f"/v1/actors/{name}", {"template": "app"})
        use(name)
    bad = c.members[0]
    restart(bad, lambda: flip(glob.glob(bad.dir + "/**/snap/db", recursive=True)[0], b"a/rotten"))
    saved = {name: use(name) for name in ("rotten", "rotten", "deleted", "other", "other")}
    c.must("DELETE", "/v1/actors/deleted")
    if not bad.alive():  # To refuse the disk is fine.
        print(bad.name, "has ended, and gets an empty disk:", run("tail", "-n", "3", bad.log))
        wipe(bad)
        bad.revive()
    wrong, done = set(), []

    def watch():
        while not done:
            for node in c.nodes:
                for name in ("rotten", "other"):
                    if (got := c.call("GET", f"/v1/actors/{name}", node=node, patience=3)).ok and got.json()["checkpoint"] < saved[name]:
                        wrong.add(f"a GET of {name} gave the checkpoint {got.json()['checkpoint']} after a pause had given {saved[name]}")
                if c.call("GET", "/v1/actors/deleted", node=node, patience=3).ok:
                    wrong.add("a deleted actor was back")
            time.sleep(0.02)

    watching = spawn(watch)
    for member in c.members[1:] * 2:
        restart(member)
    time.sleep(4)
    done.append(True)
    watching.join()
    for node, name in [(node, name) for node in c.nodes for name in ("rotten", "other")]:
        reply = c.call("POST", f"/v1/actors/{name}/http/do?audit=1", node=node, Torpor_Wait="5s", patience=20)
        print(name, "had", repr(last[name])[:58], "and has", repr(reply)[: 58 if reply.ok else 400])
        if not reply.ok:
            wrong.add(f"{name} is not served")
        elif last[name].json()["last"] not in [link["i"] for link in reply.json()["links"]]:
            wrong.add(f"{name} has lost durable work, and its count of rollbacks is {reply.number('rollbacks')}")
    return not wrong, "; ".join(sorted(wrong)) or "every answer was right"


main(test)
