"""A store has two zones of three servers. One zone is lost for good, and the operator adds a new one. Saves must then go on.

With --control the new servers take the names of the lost ones.
With --four there are no zones, but four servers, of which one has been replaced in the past. Two are lost, and two are added.
"""

import subprocess
import sys
import time

from rigs.deployed import Cluster
from rigs.script import CONTROL, TORPOR, main, say, until


def test():
    c = Cluster()
    four = "--four" in sys.argv
    for zone in "" if four else "ab":
        for i in 1, 2, 3:
            c.add_store(f"{zone}{i}", f"m-{zone}{i}", "--zone", zone)
    c.deploy()
    if four:
        c.add_store("s5", "m5").start()
        time.sleep(10)
        c.torpor("store", "retire", "s4", *c.join)
        c.stores["s4"].stop()
    c.template()
    c.create("x")
    c.must("POST", "x/pause")
    time.sleep(5)

    lost = [c.stores[name] for name in (("s1", "s2") if four else ("b1", "b2", "b3"))]
    new_zone = () if four else ("--zone", "c")
    say("these are lost, and as many empty servers are started:", *(server.name for server in lost))
    for server in lost:
        server.stop()
        server.wipe()
    for i, old in enumerate(lost, 1):
        if CONTROL:
            old.args += new_zone
        (old if CONTROL else c.add_store(f"c{i}", f"m-c{i}", *new_zone)).start()

    def saves(seconds):
        end = time.time() + seconds
        while time.time() < end:
            answer = c.ask("x", "data = os.urandom(1 << 20)", Torpor_Durable="true", timeout=20)
            say("a durable request:", answer)
            if answer.status == 200:
                return True
            time.sleep(3)
        return False

    if saves(50):
        return True, "saves went on once the lost servers had been replaced"
    retirements = [
        subprocess.Popen([TORPOR, "store", "retire", s.name, *c.join], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        for s in lost
    ]
    until(lambda: all(r.poll() is not None for r in retirements), 45)
    for server, r in zip(lost, retirements):
        r.kill()
        say(f"store retire {server.name}:", r.communicate()[0].strip().splitlines()[-1][:500])
    if saves(25):
        return True, "saves went on once the lost servers were retired"
    ready = c.torpor("ready", check=False)
    say(f"torpor ready exits with {ready.returncode}:\n" + ready.stdout + ready.stderr)
    for server in lost:
        server.start()
    say("with empty servers under retired names, saves", "go on" if saves(20) else "still do not go on")
    return False, "the lost servers have been replaced and told to retire, and nothing has been saved since the loss"


main(test)
