#!/usr/bin/env python3
"""KJ-33. A node loses the store and the registry, and only the registry comes back, after 4 s. Its saved, resting actor must be served elsewhere.

The control cuts only the store.
"""
import subprocess
import time

from rig import CONTROL, Cluster, main, need, say, until


def nft(text):
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def test():
    c = Cluster()
    c.deploy("--lease", "10s", nodes=3, before=lambda p: setattr(p, "group", 4242 if p.name == "node3" else None))
    c.template()
    c.create("a")
    c.must("POST", "a/resume?node=node3")
    last = c.must("POST", "a/http/change", Torpor_Durable="true")
    need(last.headers["Torpor-Node"] == "node3", "the actor is not on node3")
    need(until(lambda: c.show("a")["state"] == "asleep", 20), "the actor does not rest")
    time.sleep(2)
    cut = "table inet %s { chain out { type filter hook output priority 0; meta skgid 4242 tcp dport %s drop; }; }"
    nft(cut % ("store", "7640-7643"))
    if not CONTROL:
        time.sleep(0.5)
        nft(cut % ("registry", "7430-7439"))
        time.sleep(4)
        nft("delete table inet registry")
    time.sleep(4)
    began, answers = time.time(), []
    while time.time() - began < 20 and (not answers or answers[-1].status != 200):
        answers.append(c.ask("a", "change", Torpor_Durable="true", timeout=15))
        say(answers[-1], answers[-1].headers.get("Torpor-Node"))
    say(c.call("GET", "/v1/nodes"))
    nft("delete table inet store")
    after = c.ask("a", "verify", Torpor_Wait="30s")
    say("after the cut:", after, "rollbacks", after.rollbacks)
    need(after.status == 200, "no answer after the cut")
    if answers[-1].status == 200:
        return True, f"{answers[-1].headers['Torpor-Node']} served the actor during the cut"
    return False, f"a saved, resting actor had no answer for {time.time() - began + 4:.0f} s, beside two healthy nodes: {answers[-1]}"


main(test)
