"""The clients of the recovery check. They only act and record. judge.py decides what was right."""
import json
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import fresh

MIB = 1 << 20
PAUSES = ["/pause", "/pause?drop=memory", "/pause?drop=true"]


class Load:
    def __init__(self, client):
        self.c = client
        self.done = threading.Event()
        self.actors = []
        self.timers = []
        self.snapshots = []
        self.tokens = []
        self.sent = []
        self.busy = [self.create("busy") for _ in range(12)]
        for actor in self.busy[::2]:
            client.call(actor, "/netns", wait=30)
        self.has_prefetch = client.do("ask", self.busy[0], suffix="/prefetch")["status"] == 202
        client.log("build", prefetch=self.has_prefetch)
        self.start_timer("/start-timer")
        # The first four are never rebooted, so nothing but a crash can excuse a rise in their count of rollbacks.
        steps = [(self.request, 0.1)] * 8 + [(self.repeat, 0.1), (self.pause, 0.2), (self.pause, 0.2), (self.names, 5)]
        steps += [(lambda: self.reboot(random.choice(self.busy[4:8])), 2), (lambda: self.reboot(random.choice(self.busy[8:])), 2)]
        steps += [(self.patch, 0.5)]
        leaker = self.create("leaker")
        sleeper = self.create("sleeper")
        steps += [(lambda: self.leak(leaker), 2), (lambda: self.sleep(sleeper), 0.1)]
        if self.has_prefetch:
            hinted = self.create("hinted")
            steps += [(self.prefetch, 0.1), (lambda: self.race_a_prefetch(hinted), 0.2)]
        self.threads = [client.spawn(self.loop, step, rest) for step, rest in steps]

    def loop(self, step, rest):
        while not self.done.wait(random.uniform(0, 2 * rest)):
            step()

    def create(self, prefix, template="guest"):
        actor = self.c.create(fresh(prefix + "-"), template)
        self.actors.append(actor)
        return actor

    def delete(self, actor, **options):
        self.actors.remove(actor)
        return self.c.do("delete", actor, "DELETE", **options)

    def start_timer(self, path):
        actor = self.create("timer")
        if self.c.call(actor, path, wait=30)["status"] == 200:
            self.timers.append(actor)

    def request(self):
        actor = random.choice(self.busy)
        path = random.choices(["/", "/template", "/netns", "/leak"], [200, 10, 2, 1])[0]
        if path == "/template" and self.busy.index(actor) % 3:
            path = "/"
        key = fresh()
        self.c.call(actor, path, key, durable=random.random() < 0.15, seconds=8)
        self.sent.append((actor, path, key))

    def repeat(self):
        if self.sent:
            actor, path, key = random.choice(self.sent[-random.choice([10, 100, 1000]):])
            self.c.call(actor, path, key, send=self.c.once)

    def pause(self):
        self.c.do("pause", random.choice(self.busy), suffix=random.choice(PAUSES), send=self.c.once)

    def prefetch(self):
        self.c.do("prefetch", random.choice(self.busy), suffix="/prefetch", send=self.c.once)

    def race_a_prefetch(self, actor):
        """Sends a hint just before or after a call that makes the saved memory out of date."""
        self.c.call(actor, durable=True)
        self.c.do("pause", actor, suffix=random.choice(PAUSES), send=self.c.once)
        call = random.choice([self.reboot, self.reboot, self.c.call])
        steps = [lambda: call(actor), lambda: self.c.do("prefetch", actor, suffix="/prefetch", send=self.c.once)]
        random.shuffle(steps)
        first = self.c.spawn(steps[0])
        time.sleep(random.uniform(0, random.choice([0.01, 0.1])))
        steps[1]()
        first.join()

    def reboot(self, actor, key=None, **options):
        key = key or fresh()
        return self.c.do("reboot", actor, suffix="/reboot", headers={"Idempotency-Key": key}, key=key, **options)

    def set_limits(self, actor, limits):
        return self.c.do("patch", actor, "PATCH", body=limits, limits=limits)

    def patch(self):
        actor = random.choice(self.busy)
        got = self.c.do("get", actor, "GET")
        limits = {"memory": random.randrange(192, 320) * MIB, "cpus": random.choice([1, 2])}
        if got["status"] == 200 and random.random() < 0.15:
            limits["disk"] = got["body"]["disk"] + 64 * MIB
        self.set_limits(actor, limits)

    def leak(self, actor):
        """Shows from inside that a PATCH is in force. A guest cannot pass for having the one limit while it has the other."""
        limit = random.choice([160, 448])
        patched = self.set_limits(actor, {"memory": limit * MIB})
        sure = patched["status"] == 200
        if random.random() < 0.3:
            self.c.do("pause", actor, suffix=random.choice(PAUSES))
        leaked = self.c.call(actor, "/leak", limit=limit if sure else None, send=self.c.once)
        if leaked["status"] == 200:
            time.sleep(1)
            self.c.do("output", actor, "GET", "/logs?tail=3", leak=leaked, send=self.c.once)

    def sleep(self, actor):
        """Reads the guest's clocks on both sides of a sleep. Nobody else calls this actor."""
        before = self.c.call(actor, send=self.c.once)
        paused = self.c.do("pause", actor, suffix=random.choice(PAUSES), send=self.c.once)
        time.sleep(0.5)
        if self.has_prefetch and random.random() < 0.5:
            self.c.do("prefetch", actor, suffix="/prefetch", send=self.c.once)
        time.sleep(1)
        after = self.c.call(actor, send=self.c.once)
        if before["status"] == paused["status"] == after["status"] == 200:
            self.c.log("slept", before=before, pause=paused, after=after)

    def prepare_names(self):
        """Returns steps that each change what the registry holds. They may run in any order, or at once."""
        source = self.create("source")
        doomed = self.create("doomed")
        held = self.c.call(source, durable=True, wait=10)
        holds = held["body"]["attempt"] if held["status"] == 200 else None
        tokens = [self.c.insist("token", "POST", "/v1/tokens", {"actor": self.busy[0]})["body"] for _ in range(2)]
        self.tokens += tokens

        def fork():
            copy = fresh("fork-")
            if self.c.do("fork", source, suffix="/fork", body={"id": copy}, copy=copy, holds=holds)["status"] in (200, 201):
                self.actors.append(copy)

        def snapshot():
            name = fresh("snapshot-")
            if self.c.do("snapshot", source, suffix="/snapshot", body={"name": name}, copy=name, holds=holds)["status"] in (200, 201):
                self.snapshots.append(name)

        def revoke():
            self.c.insist("revoke", "DELETE", "/v1/tokens/" + tokens[0]["id"], id=tokens[0]["id"])

        def durable():
            self.c.call(random.choice(self.busy), durable=True)

        return source, [fork, snapshot, revoke, lambda: self.delete(doomed), lambda: self.create("young"), durable]

    def names(self):
        source, steps = self.prepare_names()
        for step in steps:
            step()
        self.delete(source)

    def last_words(self):
        """Makes one change of each kind, and returns as the last is answered, so that a fault can follow at once."""
        steps = self.prepare_names()[1]
        for thread in [self.c.spawn(step) for step in steps]:
            thread.join()

    def audit(self, actor):
        self.c.do("pause", actor, suffix="/pause?drop=true", wait=30)
        self.c.call(actor, "/audit", op="audit", durable=True, wait=30)
        self.c.do("final", actor, "GET")

    def await_beat(self, actor, since):
        def has_beaten():
            answer = self.c.call(actor, "/audit", wait=30)
            return answer["status"] == 200 and any(beat_since(line) for line in answer["body"]["log"])

        def beat_since(line):
            entry = json.loads(line)
            return entry["path"] == "/timers/beat" and entry["wall"] > since

        deadline = time.time() + 150
        while not has_beaten() and time.time() < deadline:
            time.sleep(3)

    def finish(self):
        since = time.time()
        self.c.log("quiet", at=since, timers=self.timers)
        self.done.set()
        for thread in self.threads:
            thread.join()
        for actor in self.timers:
            self.await_beat(actor, since)
        for name in self.snapshots:
            actor = fresh("clone-")
            if self.c.do("create", actor, "PUT", body={"template": name}, template=name)["status"] in (200, 201):
                self.actors.append(actor)
        with ThreadPoolExecutor(6) as pool:
            list(pool.map(self.audit, self.actors))
        for token in self.tokens:
            for router in self.c.routers:
                self.c.insist("use-token", "GET", "/v1/actors/" + self.busy[0], via=router, token=token["token"], id=token["id"])
        self.c.insist("list", "GET", "/v1/actors?limit=1000")
