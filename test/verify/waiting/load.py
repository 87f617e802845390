"""The clients. They only act and record. Each kind has actors of its own, and an actor's name begins with its kind."""
import random, threading, time
from rig import fresh

CROWD = dict(agent=12, quiet=2, builder=8, talker=4, forker=1, crasher=1)
HEAVY_CROWD = dict(heavy=9)


class Load:
    def __init__(self, c, model, crowd, patience):
        """patience is how long a turn may make no call before its client sends a request, which would wake the actor."""
        self.c, self.model, self.patience = c, model, patience
        self.stopping, self.actors, self.threads, self.version = threading.Event(), [], [], 0
        self.rotate_secret()
        for kind, count in crowd.items():
            for i in range(count):
                self.actors.append(c.create(f"{kind}-{i}"))
                self.threads.append(c.spawn(self.repeat, getattr(self, kind), self.actors[-1]))
        self.threads.append(c.spawn(self.repeat, self.rotate_secret))
        self.threads.append(c.spawn(self.repeat, self.watch))

    def start_sandboxes(self):
        """These are made through E2B's API, and have only a timer. Until the audit they get no request, and make no call."""
        for every in (2, 2, 2, 2, 2, 65):
            e = self.c.insist("sandbox", "POST", "/sandboxes", {"templateID": "sandbox", "timeout": 3600}, headers={"X-Api-Key": self.c.token})
            self.actors.append(e["body"]["sandboxID"])
            self.ask(self.actors[-1], "tick", {"every": every}, durable=True, every=every)

    def repeat(self, step, *args):
        while not self.stopping.wait(random.uniform(0.1, 1)):
            step(*args)

    def ask(self, actor, path, order=None, wait=30, **options):
        options.setdefault("op", path)
        return self.c.call(actor, "/" + path, body={"path": path, **(order or {})}, wait=wait, **options)

    def order(self, **changes):
        order = dict(turn=fresh(), transport=random.choice(["plain", "tls", "secret"]), keep_alive=random.random() < 0.5,
                     calls=3, think=random.choice([0.2, 1, 3]), words=12, pace=0.1, tool=0.1)
        return {**order, **changes}

    def turn(self, actor, path, order, **options):
        """Starts a turn, and then sends the actor nothing until the server has answered the turn's last call, or patience has run out."""
        started = self.ask(actor, path, order, **options)
        if started["status"] != 200:
            return
        turn = order["turn"]
        while not (ended := self.model.ended[turn].wait(1)):
            if time.time() > max(started["end"], self.model.heard_at[turn]) + self.patience:
                break
        waited = time.time()
        time.sleep(0.5)
        after = self.ask(actor, "poke")
        self.c.log("turn", actor=actor, order=order, how=started["op"], started=started, ended=ended, end=waited, after=after)

    def agent(self, actor):
        how = random.choice(["streamed", "hang-up", "background", "blocking"])
        if how == "streamed":
            self.turn(actor, "streamed", self.order(), lines=90)
        elif how == "hang-up":
            self.hang_up(actor)
        else:
            self.turn(actor, how, self.order())

    def hang_up(self, actor):
        order = self.order(think=0.2, words=30)
        self.turn(actor, "streamed", order, op="hang-up", lines=random.uniform(2, 5))

    def quiet(self, actor):
        """Its server is silent for longer than an idle actor stays awake."""
        self.turn(actor, "background", self.order(calls=1, think=14, words=3))

    def heavy(self, actor):
        """Together these need more RAM than the node has, so one can be woken only if another leaves RAM in the middle of a call."""
        self.ask(actor, "grow", {"mib": 80}, wait=120)
        how = random.choice(["background", "streamed", "blocking"])
        self.turn(actor, how, self.order(calls=2, think=12, words=5), lines=150 if how == "streamed" else None, wait=120)

    def builder(self, actor):
        self.ask(actor, "build", {"seconds": random.choice([0.05, 0.3, 0.3, 2])})
        time.sleep(random.uniform(0, 3))

    def talker(self, actor):
        """Other requests come during its stream. So if its node is stalled or cut off, it starts elsewhere while the old guest talks on."""
        stream = self.c.spawn(self.ask, actor, "talk", {"turn": fresh(), "lines": 300}, lines=60)
        while stream.is_alive():
            self.c.call(actor, "/poke", op="poke", body={"path": "poke"}, send=self.c.once, wait=2)
            stream.join(1)

    def start_long_call(self, actor):
        order = self.order(calls=1, think=0.2, words=60)
        return self.ask(actor, "background", order)["status"] == 200 and self.model.begun[order["turn"]].wait(20)

    def forker(self, actor):
        if not self.start_long_call(actor):
            return
        time.sleep(1)
        copy = fresh("copy-")
        if self.c.do("fork", actor, suffix="/fork", body={"id": copy}, copy=copy, wait=20)["status"] in (200, 201):
            self.ask(copy, "poke")
            time.sleep(6)
            self.ask(copy, "audit", op="audit-copy")
            self.c.do("delete", copy, "DELETE")

    def crasher(self, actor):
        """Its guest is saved in the middle of a call, and exits. It is then restored while the server is still sending."""
        if not self.start_long_call(actor):
            return
        time.sleep(1)
        self.ask(actor, "poke", durable=True)
        time.sleep(0.5)
        self.ask(actor, "crash")
        self.ask(actor, "poke")
        time.sleep(7)

    def rotate_secret(self):
        self.version += 1
        value = f"key-{self.version}-{fresh()}"
        self.c.log("secret", version=self.version, value=value, start=time.time())
        self.c.insist("secret", "PUT", "/v1/secrets/model", {"value": value}, version=self.version)
        self.c.once("secrets", "GET", "/v1/secrets")
        time.sleep(1)

    def watch(self):
        for actor in self.actors:
            if actor.startswith(("agent", "quiet", "heavy")):
                self.c.spawn(self.c.do, "get", actor, "GET", send=self.c.once)

    def stop(self):
        self.stopping.set()
        for thread in self.threads:
            thread.join()

    def finish(self):
        self.stop()
        for thread in [self.c.spawn(self.audit, actor) for actor in self.actors]:
            thread.join()

    def audit(self, actor):
        self.c.do("pause", actor, suffix="/pause?drop=true", wait=30)
        self.ask(actor, "audit")
        self.c.do("status", actor, "GET")
