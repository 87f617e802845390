#!/usr/bin/env python3
"""Times failovers, or looks for wrong verdicts. Run it as root, after `make build rootfs`.

    measure.py FOLDER kills    kills an actor's node ten times, and times the next answer
    measure.py FOLDER silent   stalls it or cuts it off, four times each, and times the next answer; then stalls it briefly
    measure.py FOLDER alive    stalls the node and cuts it off in three ways, and counts the verdicts of death

TORPOR names another program to measure.
"""
import glob, os, signal, subprocess, sys, threading, time

REPO = os.path.abspath(__file__ + "/../../..")
sys.path.insert(0, REPO + "/test/verify/features")
from rig import Client, Cluster, leave_the_network, until

folder, mode = os.path.abspath(sys.argv[1]), sys.argv[2]
leave_the_network()
os.makedirs(folder, 0o700)
client = Client(folder, os.environ.get("TORPOR", REPO + "/bin/torpor"))
lease = "5m" if mode == "alive" else "5s"
cluster = Cluster(client, "--port=0", "--nodes=3", "--netns", "--lease=" + lease, "--deny-egress=0.0.0.0/0,::/0")


def ask():
    return client.insist("call", "GET", "/v1/actors/a/http/etc/debian_version", wait=10)


def move_to_victim():
    assert until(lambda: client.do("resume", "a", suffix="/resume?node=node-2")["status"] == 200, 60)
    assert ask()["h"]["node"] == "node-2"


def time_kills():
    for _ in range(10):
        time.sleep(2)
        move_to_victim()
        killed = time.time()
        cluster.signal("node-2", signal.SIGKILL)
        time.sleep(0.01)
        while (answer := client.once("call", "GET", "/v1/actors/a/http/etc/debian_version", via=client.nodes["node-1"], wait=10))["status"] != 200:
            pass
        print(f"{answer['end'] - killed:.2f} s, from {answer['h']['node']}, at a load of {os.getloadavg()[0]:.0f}", flush=True)
        time.sleep(1)
        cluster.start("node-2")
        assert until(lambda: client.cli("ready", "--nodes", "3").returncode == 0, 120)


def firewall(rules):
    subprocess.run(["ip", "netns", "exec", cluster.process("node-2")["netns"], "nft", "-f", "-"], input=rules, text=True, check=True)


def time_silences():
    stall = lambda: cluster.signal("node-2", signal.SIGSTOP), lambda: cluster.signal("node-2", signal.SIGCONT)
    cut = lambda: cluster.cut("node-2", cluster.names), lambda: cluster.cut("node-2", cluster.names, mend=True)
    for name, (do, undo) in [("stall", stall), ("cut", cut)] * 4:
        time.sleep(10)  # A node that has just come back is not suspected.
        move_to_victim()
        do()
        struck = time.time()
        while (answer := client.once("call", "GET", "/v1/actors/a/http/etc/debian_version", via=client.nodes["node-1"], wait=10))["status"] != 200:
            pass
        print(f"{name}: {answer['end'] - struck:.2f} s, at a load of {os.getloadavg()[0]:.0f}", flush=True)
        undo()
    time.sleep(10)
    move_to_victim()
    before = ask()["h"]["rollbacks"]
    stall[0]()
    threading.Timer(1.9, stall[1]).start()
    answer = client.once("call", "GET", "/v1/actors/a/http/etc/debian_version", via=client.nodes["node-1"], wait=10)
    print(f"a stall of 1.9 s: answered by {answer['h']['node']}, rollbacks {before} and then {answer['h']['rollbacks']}")


def count_verdicts():
    for fault in "stall", "drop", "reject", "meta l4proto tcp reject with tcp reset":
        move_to_victim()
        if fault == "stall":
            cluster.signal("node-2", signal.SIGSTOP)
        else:
            firewall("table inet cut { chain in { type filter hook input priority 0; %s; }; }" % fault)
        time.sleep(40)  # TCP's keepalives meet the fault twice.
        if fault == "stall":
            cluster.signal("node-2", signal.SIGCONT)
        else:
            firewall("delete table inet cut")
        time.sleep(5)
        verdicts = sum(open(log).read().count("process has ended") for log in glob.glob(cluster.dir + "/node-*/log"))
        print(f"{fault}: {verdicts} verdicts so far, and {ask()['h']['rollbacks']} rollbacks", flush=True)


try:
    made = client.cli("template", "create", "guest", "--rootfs", REPO + "/build/rootfs.tar", "--", "python3", "-m", "http.server", "-d", "/", "8080")
    assert made.returncode == 0, made.stderr
    client.create("a")
    ask()
    client.do("pause", "a", suffix="/pause")
    {"kills": time_kills, "silent": time_silences, "alive": count_verdicts}[mode]()
finally:
    cluster.main.terminate()
    cluster.main.wait()
