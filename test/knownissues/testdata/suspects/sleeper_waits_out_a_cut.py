#!/usr/bin/env python3
"""EAS-5. A node loses the store after a durable answer, and before its guest falls asleep. The actor must be served elsewhere.

In the control, the cut comes once the sleeper has been saved again.
"""
import subprocess
import time

from rig import CONTROL, Cluster, main, need, say, until

# The guest changes its memory just after its answer, as a collector of garbage would.
RUN_ON = "threading.Timer(0.1, lambda: mem.update(scratch=os.urandom(1 << 20))).start()"


def nft(text):
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def test():
    c = Cluster()
    c.deploy("--lease", "10s", nodes=3)
    c.template()
    c.create("a")
    c.must("POST", "a/resume?node=node3")
    last = c.must("POST", "a/http/", RUN_ON, Torpor_Durable="true")
    if CONTROL:
        need(until(lambda: c.show("a")["state"] == "asleep", 20), "the actor does not sleep")
        time.sleep(3)
    nft("table inet store { chain out { type filter hook output priority 0; meta skgid 4243 tcp dport 7640-7643 drop; }; }")
    need(last.headers["Torpor-Node"] == "node3", "the actor is not on node3")
    need(until(lambda: c.show("a")["state"] == "asleep", 20), "the actor does not sleep")
    time.sleep(4)
    began, answers = time.time(), []
    while time.time() - began < 20 and (not answers or answers[-1].status != 200):
        answers.append(c.ask("a", "", Torpor_Durable="true", timeout=15))
        say(answers[-1], answers[-1].headers.get("Torpor-Node"))
    took = time.time() - began
    nft("delete table inet store")
    need(c.ask("a", "", Torpor_Wait="30s").status == 200, "no answer after the cut")
    if answers[-1].status == 200:
        return True, f"{answers[-1].headers['Torpor-Node']} served the actor during the cut"
    return False, f"a sleeper whose last answer was durable had no answer for {took:.0f} s, beside two healthy nodes: {answers[-1]}"


main(test)
