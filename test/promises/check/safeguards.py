"""Clients for what Torpor guards against with no header to ask for it: a lost sync, lost unread bytes, an overtaken request, an old token and a misspelt call.

As those of load.py, they only act and record.
"""
import time

from cluster import wait_until
from load import answered, unknown

SYNCS = ("fsync", "fdatasync", "sync", "syncfs", "msync", "O_DSYNC")


class Safeguards:
    def __init__(self, load):
        self.load = load

    def start(self):
        load = self.load
        clients = [(self.syncer, "syncing"), (self.late_reader, "reading"), (self.late_listener, "listening"), (self.misspeller, "spared"),
                   (self.committer, "committing-1"), (self.committer, "committing-2"), (self.relayer, "relayed-1"), (self.relayer, "relayed-2")]
        load.each(lambda client: (load.create(client[1]), load.request(client[1], seconds=60)), clients)
        for function, subject in clients:
            load.client(function, subject)
        load.client(self.owner)

    def syncer(self, dice, subject):
        """Has the guest sync before its header or after it, with no Torpor-Durable, and then often has it crash at once."""
        load = self.load
        load.request(subject, load.job(subject, dice.choice(("step", "late")), seconds=0.2, sync=dice.choice(SYNCS)))
        if dice.random() < 0.6:
            load.request(subject, {"do": "crash"})
        load.request(subject)
        load.stopping.wait(dice.uniform(2, 5))

    def committer(self, dice, subject):
        """Has the guest sync and call out before its response, which splits the request. The guest then often crashes, before or after its answer."""
        load = self.load
        order = load.job(subject, dice.choice(("commit", "crash")), True, sync=dice.choice(SYNCS))
        load.call("commit", subject, "POST", "/http/commit", order, key=load.new_id())
        if order["do"] == "commit" and dice.random() < 0.4 and answered(load.request(subject)):
            load.request(subject, {"do": "crash"})
        # A guest that exits from a split checkpoint before any answer is not woken again.
        while not answered(call := load.request(subject, seconds=0)) and not load.stopping.wait(0.5):
            if call.get("json", {}).get("needs_reboot"):
                key = load.new_id()
                load.insist(lambda: load.act("reboot", subject, key=key))
        load.get(subject)
        load.stopping.wait(dice.uniform(2, 5))

    def relayer(self, dice, subject):
        """Sends requests a little over the bound of order apart, each to any router, behind a slow one, a wake or a move."""
        load = self.load
        ahead = dice.choice((lambda: load.request(subject, {"do": "slow", "seconds": 0.8}, seconds=0),
                             lambda: load.act("pause", subject, "?drop=true"), lambda: load.moved(subject, dice)))
        load.together([ahead] + [lambda: load.request(subject, seconds=0, wait=20)] * 5, 0.14)
        load.stopping.wait(dice.uniform(1, 3))

    def await_reading(self, subject, order):
        """Keeps the guest awake until it says what it has read. Returns whether it did."""
        load, told = self.load, []

        def has_told():
            load.request(subject, load.job(subject, "hold", seconds=2), seconds=0, on_line=lambda message: told.extend(
                link for link in message["links"] if link.get("job") == order["job"]))
            return told or load.stopping.is_set()
        wait_until(has_told, 30, 1.5)
        return bool(told)

    def disturb(self, dice, subject, ran_on, ways):
        load, way = self.load, dice.choice(ways)
        if way == "move":
            other = dice.choice([node for node in load.cluster.nodes if node.name != ran_on["headers"]["torpor-node"]])
            return load.act("resume", subject, "?node=" + other.name)
        if way == "drop":
            return load.act("pause", subject, "?drop=true")
        return load.request(subject, {"do": "crash"})

    def read_late(self, dice, subject, order, first, ways):
        disturbance = self.disturb(dice, subject, first, ways)
        told = self.await_reading(subject, order)
        if told or not self.load.stopping.is_set():
            self.load.recorder.write("unread", subject=subject, first=first["n"], disturbance=disturbance["n"], ended=time.time())

    def late_reader(self, dice, subject):
        """The guest answers durably, and reads the request's body 2 s later. Meanwhile it is moved, dropped or made to crash."""
        load = self.load
        order = load.job(subject, "keep", size=dice.choice((9000, 30000, 60000)), after=2)
        if answered(first := load.request(subject, order, seconds=0, durable=True)):
            self.read_late(dice, subject, order, first, ("move", "drop", "crash"))
        load.stopping.wait(dice.uniform(2, 5))

    def late_listener(self, dice, subject):
        """The guest calls the witness, and reads the answer 3 s later. It is moved once the witness has sent all of that."""
        load = self.load
        order = load.job(subject, "fetch", True, size=dice.choice((500, 8000, 100000)), after=3)
        first = load.request(subject, order, seconds=0)
        if answered(first) and wait_until(lambda: order["job"] in load.witness.finished, 5, 0.05):
            self.read_late(dice, subject, order, first, ("move",))
        load.stopping.wait(dice.uniform(2, 5))

    def misspeller(self, dice, subject):
        """Makes a call that would be good without its last field or parameter. The actor and the last listing show that it did nothing."""
        load, path, unborn = self.load, "/v1/actors/" + subject, "misspelt-" + self.load.new_id()
        method, path, body = dice.choice([
            ("PUT", "/v1/actors/" + unborn, {"template": "chain", "memroy": 1 << 28}),
            ("PUT", "/v1/actors/" + unborn, {"Template": "chain"}),
            ("POST", path + "/fork", {"id": unborn, "allow_egres": []}),
            ("POST", path + "/pause?dorp=true", None),
            ("POST", path + "/resume?nodes=node-1", None),
            ("POST", path + "/reboot", {"rescue_": True}),
            ("PATCH", path, {"cpus": 1, "cpu": 2}),
            ("DELETE", path + "?id=1", None),
            ("GET", "/v1/actors?prefx=busy", None),
            ("POST", "/v1/tokens", {"prefix": "busy-", "tll": "1s"})])
        load.call("misspelt", None, method, path, body, want=400, unborn=unborn, query=f" {method} {path}")
        load.stopping.wait(dice.uniform(1, 3))

    def owner(self, dice):
        """Uses a token for one actor before that actor's deletion, after it, and once the id has gone to a new actor."""
        load, name = self.load, "owned-" + self.load.new_id()
        first, second = f"{name}/1", f"{name}/2"
        calls = load.create(first)
        made = load.call("token", None, "POST", "/v1/tokens", {"actor": name})

        def use(method="GET", body=None, **notes):
            load.each(lambda node: load.call("use-token", None, method, "/v1/actors/" + name, body, node, wait=1,
                                             token=made["json"]["token"], bearer=made["json"]["id"], **notes), load.cluster.nodes)

        usable = answered(calls[-1]) and answered(made)
        if usable:
            use()
        calls += load.delete(first)
        if usable and answered(calls[-1]):
            deletion = calls[-1]["n"]
            use(after_deletion=deletion)
            use("PUT", {"template": "chain"}, after_deletion=deletion)
            # A call whose fate is unknown may yet arrive, and would then strike the next actor of that id.
            if not any(unknown(call) for call in calls):
                load.create(second)
                use(after_deletion=deletion)
                load.delete(second)
        load.stopping.wait(dice.uniform(4, 8))
