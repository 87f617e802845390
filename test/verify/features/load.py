"""The clients. They only act and record: judge.py draws the conclusions."""
import base64, json, os, random, subprocess, threading, time, zlib
from rig import HERE, RETRYABLE, fresh, until


class Load:
    def __init__(self, c, node, crashes):
        self.c, self.crashes, self.done = c, crashes, threading.Event()
        self.forks = 0
        self.kept, self.unmade, self.moving, self.under_way = [], [], [], {name: threading.Event() for name in c.nodes}
        env = dict(c.env(""), CRASHES="1" * crashes, ROUTERS=json.dumps(c.routers), NODE_EXTRA_CA_CERTS=c.ca)
        self.sdk = subprocess.Popen([node, HERE + "/sdk.mjs"], env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        work = [self.family] * 3 + [self.timers] * 4 + [self.commands] * 3 + [self.tokens] * 3 + [self.races, self.mover, self.hear_sdk]
        self.threads = [c.spawn(f) for f in work] + [c.spawn(self.beacon, name) for name in c.nodes]

    def rest(self, low, high):
        return not self.done.wait(random.uniform(low, high))

    def keep(self, actor):
        self.kept.append(actor)
        return actor

    def audit(self, actor):
        """Reads an actor back from the store alone. No one else is calling it."""
        for _ in range(5):  # A crash may spend the id.
            self.c.do("pause", actor, suffix="/pause?drop=true", wait=20)
            if self.c.call(actor, "/dump", op="audit", durable=True, wait=20)["status"] in (200, 404):
                break
        self.c.do("timeline", actor, "GET", "/timeline")

    def write(self, actor, stop, keys):
        while not stop.wait(random.uniform(0, 0.1)):
            keys.append(key := fresh())
            self.c.call(actor, key=key, durable=random.random() < 0.1, port=random.choice([None, 9090]), wait=2, headers={"Torpor-Timer": "forged"})

    def family(self):
        """Forks or snapshots an actor among its writes, deletes one side, and goes on with the other."""
        c, source = self.c, self.c.create(fresh("f-"))
        while not self.done.is_set():
            stop, keys, ids = threading.Event(), [], [fresh("f-") for _ in range(random.choice([1, 1, 2]))]
            if random.random() < 0.3:
                c.call(source, f"/set?name={fresh('t')}&in=3")
            writers = [c.spawn(self.write, source, stop, keys) for _ in "12"]
            time.sleep(random.uniform(0.3, 1.5))
            # A swamped machine makes only a few writes in that time, so every other fork waits for what a quiet one makes.
            # Under crashes none waits, since writes then stall, and forks would miss the faults.
            if not self.crashes and self.forks % 2:
                until(lambda: len(keys) >= 40, 30)
            if self.crashes and random.random() < 0.1:
                c.spawn(c.call, source, "/exit", send=c.once)
                time.sleep(random.uniform(0, 0.05))
            snapshot = fresh("s-") if random.random() < 0.3 else None
            how = dict(suffix="/snapshot", body={"name": snapshot}) if snapshot else dict(suffix="/fork", body={"ids": ids})
            how.update(made=[snapshot] if snapshot else ids)
            e = c.do("fork", source, send=c.once, wait=random.choice([0.02, 2, 4]), **how)
            if e["status"] == 503 and not snapshot:
                self.unmade += ids
            elif e["status"] in RETRYABLE:
                e = c.do("fork", source, **how)
            time.sleep(0.3)
            stop.set(), [t.join() for t in writers]
            if e["status"] not in (200, 201):
                continue
            self.forks += 1
            if random.random() < 0.2:
                c.do("fork", source, **how)
            if snapshot:
                [c.create(id, snapshot) for id in ids]
            fates = random.choice(["source goes", "source goes", "fork goes", "both stay"])
            if fates == "source goes":  # before its forks have read a byte
                self.audit(source), c.do("delete", source, "DELETE")
            for id in ids:
                c.do("timers", id, "GET", "/timers")
                c.call(id, key=keys[0] if keys else None, op="shared")
                c.call(id, "/dump", op="born", key="born")  # which its ancestors have used, and its siblings will
            for id in ids[1:] + ids[:1] * (fates == "fork goes"):
                self.audit(id), c.do("delete", id, "DELETE")
            if fates == "both stay":
                self.keep(source)
            if fates != "fork goes":
                source = ids[0]
            elif snapshot:
                c.insist("delete-template", "DELETE", "/v1/templates/" + snapshot)
        self.keep(source)

    def races(self):
        """Deletes a source just as it is forked, and a snapshot just as an actor is made of it. Whatever is made must last."""
        c = self.c
        while self.rest(0.5, 1):
            source, copy, snapshot = c.create(fresh("r-")), fresh("r-"), fresh("s-") if random.random() < 0.5 else None
            key = c.call(source, durable=True)["key"]
            if snapshot and c.do("race", source, suffix="/snapshot", body={"name": snapshot})["status"] not in (200, 201):
                continue
            rival = c.spawn(lambda: time.sleep(random.uniform(0, 0.03)) or c.insist("delete", "DELETE", "/v1/templates/" + snapshot if snapshot else "/v1/actors/" + source))
            time.sleep(random.uniform(0, 0.02))
            e = c.do("race", copy, "PUT", body={"template": snapshot}) if snapshot else c.do("race", source, suffix="/fork", body={"id": copy})
            rival.join(), c.do("delete", source, "DELETE")
            if e["status"] in (200, 201):
                c.log("raced", actor=self.keep(copy), source=source, key=key)

    def timers(self):
        c, actor = self.c, self.keep(self.c.create(fresh("t-")))
        while self.rest(0.2, 2):
            name, what = fresh("t"), random.choice(["plain", "plain", "again", "crash", "put off", "cancel", "die", "drop", "leave"])
            seconds = round(random.uniform(1, 6), 2)
            if what == "leave":  # before the guest has said what it wants
                c.call(actor, f"/set?name={name}&in={seconds}&sleep=0.5", op="leave", name=name, send=c.once, lines=random.uniform(0.2, 0.7))
                continue
            c.call(actor, f"/set?name={name}&in={seconds}&again={2 * (what == 'again')}&crash={int(self.crashes and what in ('crash', 'again'))}",
                   op="set", name=name, port=random.choice([None, 9090]))
            if what in ("put off", "cancel"):
                time.sleep(random.choice([0, seconds - random.uniform(0, 0.2)]))
                c.call(actor, f"/set?name={name}&in=7" if what == "put off" else "/cancel?name=" + name, op="unset", name=name)
            elif what == "die" and self.crashes:  # about when it fires
                time.sleep(seconds + random.uniform(0, 0.3))
                c.call(actor, "/exit", op="crash", send=c.once)
            elif what == "drop":
                c.do("pause", actor, suffix="/pause?drop=true", send=c.once)

    def beacon(self, node):
        """Keeps an actor on `node` speaking in every new way, and slowly changing its timers, while others ask for it elsewhere."""
        c, actor, own = self.c, self.keep(self.c.create(fresh("b-"))), self.c.nodes[node]
        slow = 11 if self.crashes else 3
        while self.rest(0, 0.3):
            c.do("resume", actor, suffix="/resume?node=" + node, send=c.once, wait=1)
            name = fresh("t")
            c.call(actor, f"/set?name={name}&in={slow + 14}", op="set", name=name)
            listeners = [c.spawn(c.call, actor, f"/ticks?for={slow + 1}", op="ticks", port=9090, via=via, send=c.once, lines=slow + 8) for via in (own, c.router(own))]
            for via in own, c.router(own):
                c.spawn(c.do, "logs", actor, "GET", "/logs?follow=true&tail=50", via=via, send=c.once, lines=slow + 8)
            time.sleep(0.5)
            listeners.append(c.spawn(c.call, actor, f"/ghost?name={name}&sleep={slow}", op="ghost", name=name, port=9090, via=own, send=c.once))
            time.sleep(0.5)
            self.under_way[node].set(), self.under_way[node].clear()
            c.call(actor, via=c.router(own), durable=True, wait=20)
            [t.join() for t in listeners]
            c.do("logs", actor, "GET", "/logs", send=c.once, lines=10)

    def mover(self):
        while self.rest(0.1, 0.5):
            if self.moving:
                suffix = random.choice(["/pause", "/pause?drop=true"] + ["/resume?node=" + n for n in self.c.nodes])
                self.c.spawn(self.c.do, "move", random.choice(self.moving), suffix=suffix, send=self.c.once, wait=0.3)
                if self.crashes and random.random() < 0.04:
                    self.c.spawn(self.c.call, random.choice(self.moving), "/exit", op="crash", send=self.c.once)

    def commands(self):
        """Runs commands with `torpor actor exec`, which is the agent's own client."""
        c, actor = self.c, self.c.create(fresh("c-"))
        self.moving.append(actor)
        while self.rest(0, 0.2):
            name, how, via = fresh(), random.choice(["plain", "large", "pty", "stdin"]), c.router()
            lines, pad = (0, 0) if how == "stdin" else (100, 20000 if how == "large" else 20)
            fed = [f"{i} {fresh()}\n" for i in range(40 * (how == "stdin"))]
            before, sent = c.do("get", actor, "GET")["body"]["rollbacks"], time.time()
            with open(f"{c.folder}/{name}", "w+b") as out:
                p = subprocess.Popen(["timeout", "-s", "KILL", "150", c.torpor, "actor", "exec", actor, *["-t"] * (how == "pty"), "--", "python3", "/emit.py", name, str(lines), str(pad)],
                                     env=c.env(via), stdin=subprocess.PIPE, stdout=out, stderr=subprocess.PIPE, bufsize=0)
                try:
                    for line in fed:
                        p.stdin.write(line.encode()), time.sleep(0.05)
                    how == "pty" or p.stdin.close()
                except OSError:
                    pass
                error, status, end = p.stderr.read().decode(), p.wait(), time.time()
                out.seek(0), os.remove(out.name)
                c.log("command", client="exec", actor=actor, name=name, how=how, via=via, sent=sent, end=end, lines=lines, pad=pad, fed="".join(fed), status=status, error=error,
                      out=base64.b64encode(zlib.compress(out.read())).decode(), before=before, after=c.do("get", actor, "GET")["body"]["rollbacks"])

    def hear_sdk(self):
        for line in self.sdk.stdout:
            e = json.loads(line)
            if e["kind"] == "sandbox":
                self.moving.append(e["actor"])
            self.c.log(**e)
        assert self.sdk.wait() == 0, "the SDK's client failed"

    def tokens(self):
        """Makes a token, uses it through every router, and has it end: by expiry, by revocation, or by its parent's."""
        c, actor = self.c, self.c.create(fresh("k-"))
        while self.rest(0, 0.2):
            how, parent = random.choice(["expire", "revoke", "revoke", "parent"]), {}
            if how == "parent":
                parent = c.insist("mint", "POST", "/v1/tokens", {"admin": True, "ttl": "1h"})["body"]
            made = c.insist("mint", "POST", "/v1/tokens", {**random.choice([{"actor": actor}, {"prefix": "k-"}]), "ttl": "4s" if how == "expire" else "1h"}, token=parent.get("token"))
            id, token, stop = made["body"]["id"], made["body"]["token"], threading.Event()

            def use(via):
                while not stop.wait(0.25):
                    # The second is answered by the router alone, so a cut-off one can show what it thinks of the token.
                    target = random.choice([actor, "someone-else"])
                    c.spawn(c.do, "use", target, "GET", via=via, token=token, id=id, wait=0.5, send=c.once)
            users = [c.spawn(use, via) for via in c.routers]
            c.spawn(c.call, actor, "/ticks?for=20", op="token-stream", token=token, id=id, send=c.once, lines=22)
            if random.random() < 0.3:
                c.spawn(c.call, actor, "/ticks?for=10", op="ticks", send=c.once, lines=15)
                c.spawn(c.do, "token-stream", actor, "GET", "/logs?follow=true&tail=1", token=token, id=id, send=c.once, lines=22)
            time.sleep(random.uniform(1, 2))
            if how == "expire":
                c.log("token", id=id, how=how, earliest=made["sent"] + 3, ended=made["end"] + 4, via=None)
            else:
                start, e = time.time(), c.insist("revoke", "DELETE", "/v1/tokens/" + parent.get("id", id))
                assert e["status"] == 204, e
                c.log("token", id=id, how=how, earliest=start, ended=e["end"], via=e["via"])
            time.sleep(7)
            stop.set(), [t.join() for t in users]

    def finish(self):
        c = self.c
        until(lambda: self.forks >= 60, 60)  # A slow machine takes longer to do enough.
        self.done.set(), self.sdk.stdin.close()
        for t in self.threads:
            t.join(200)
            assert not t.is_alive(), "a client hangs"

        def settle(actor):
            # It is left alone until its list is empty, so that only its timers wake it.
            until(lambda: time.sleep(1) or c.do("timers-left", actor, "GET", "/timers")["body"].get("timers") == [], 150)
            self.audit(actor)
        [t.join() for t in [c.spawn(settle, actor) for actor in self.kept]]
        for id in self.unmade:
            c.do("unmade", id, "GET")
