#!/usr/bin/env python3
"""Judges FOLDER/record.jsonl by the rules in ../README.md, and then shows that it objects to spoiled copies of that record.

    judge.py FOLDER

For a run on real machines, put each fault in FOLDER/faults.jsonl, with `end` the time when service was back:

    {"kind": "fault", "what": "power", "start": 1.5, "end": 9.5, "routers": ["http://a:7420"], "crashes": true}

If the registry had to be rebuilt, add `registry_lost`: a time at which every node was down.
"""
import collections
import hashlib
import json
import os
import sys

from plant import PLANTS

REFUSED = 429, 503
NOT_DELIVERED = 400, 401, 403, 404, 409, 410, 412, 422, 429, 503
MADE = 200, 201
# These are the least numbers of times that rules must have applied. They are a fraction of what a swamped machine gives.
FLOORS = {"P1 durable": 30, "P2": 30, "P4 order": 500, "P4 repeat": 30, "B1": 8, "B2": 8, "M1": 15, "M2": 3, "N1": 100, "F1": 500,
          "C1": 3, "G1": 3, "G2": 3, "G3": 3, "G4": 3, "T6": 1}
FLOORS_OF_OUTAGES = {"H2": 2, "H2 tried": 2, "H3": 6, "H4": 4}
FLOORS_OF_REBUILDS = {"G5": 10, "P1 lost": 1}
FLOORS_OF_MODES = {"full": FLOORS_OF_OUTAGES, "tight": FLOORS_OF_OUTAGES, "lone": FLOORS_OF_REBUILDS, "cluster": FLOORS_OF_REBUILDS}


def is_first_answer(e):
    return e["op"] in ("call", "audit", "overdue", "held", "recovered") and e["status"] == 200 and "replayed" not in e["h"]


def is_refusal_with(cause, e):
    return e["status"] == 503 and cause in e["body"]["detail"]


def count(e):
    return e["h"]["rollbacks"]


def brief(thing):
    if not isinstance(thing, dict) or thing.get("kind", "http") != "http" or "op" not in thing:
        return str(thing)[:400]
    body = thing["body"]
    if isinstance(body, dict):
        body = {name: value for name, value in body.items() if name not in ("log", "tail", "actors")}
    return f"{thing['op']} {thing['path']} {thing['attempt']} {thing['sent']:.2f}-{thing['end']:.2f} {thing['status']} {thing['h']} {body}"


class Judge:
    def __init__(self, events):
        self.applied = collections.Counter()
        self.broken = collections.defaultdict(list)
        self.kinds = collections.defaultdict(list)
        self.ops = collections.defaultdict(list)
        self.of_actor = collections.defaultdict(list)
        for e in events:
            self.kinds[e["kind"]].append(e)
        self.calls = sorted(self.kinds["http"], key=lambda e: e["sent"])
        for e in self.calls:
            self.ops[e["op"]].append(e)
            if "actor" in e:
                self.of_actor[e["actor"]].append(e)
        self.attempts = {e["attempt"]: e for e in self.calls}
        self.faults = self.kinds["fault"]
        self.run = self.kinds["run"][0]
        self.has_prefetch = any(e["prefetch"] for e in self.kinds["build"])
        self.finals = {e["actor"]: e["body"] for e in self.ops["final"] if e["status"] == 200}
        self.lines = {e["actor"]: e["body"]["log"] for e in self.ops["audit"] if e["status"] == 200}
        self.logs = {actor: [json.loads(line) for line in lines] for actor, lines in self.lines.items()}
        self.durables = [e for e in self.calls if is_first_answer(e) and e["asked"]["Torpor-Durable"] == "true"]

    def require(self, rule, ok, what, *evidence):
        self.applied[rule] += 1
        if not ok:
            self.broken[rule].append((what, evidence))

    def faults_in(self, start, end):
        return [f for f in self.faults if f["start"] <= end and start <= f["end"]]

    def stalled(self, e):
        """Returns for how long the recorder itself did not run during a call."""
        return sum(max(0, min(s["end"], e["end"]) - max(s["start"], e["sent"])) for s in self.kinds["stall"])

    def judge(self):
        for actor, events in self.of_actor.items():
            history = History(self, actor, events)
            history.judge()
        self.judge_errors()
        self.judge_names()
        self.judge_tokens()
        self.judge_clocks()
        self.judge_output()
        self.judge_outages()
        self.judge_run()
        return self

    def judge_errors(self):
        for e in self.calls:
            if e["op"] in ("nodes", "ask"):
                continue
            struck = any(e["via"] in f["routers"] for f in self.faults_in(e["sent"], e["end"]))
            if not struck and not self.gave_up_on_a_save(e):
                self.require("P5 dropped", e["status"] or self.was_rightly_broken_off(e), "a sound router dropped a call", e)
            may_be_late = e["op"] != "call" or e["status"] == 504 and e["asked"]["Torpor-Durable"] == "true"
            if e["status"] in (429, 503, 504) and not struck and not may_be_late and not self.was_cut_off_after_delivery(e):
                held = e["end"] - e["wrote"] - self.stalled(e)
                self.require("P5 late", held <= e["wait"] + 1, f"a refusal came after {held:.2f} s", e)
            if e["op"] == "prefetch" and not self.faults_in(e["sent"], e["end"]):
                self.require("C2", e["status"] == 202, "a prefetch was not accepted", e)
            if e["op"] in ("call", "pause", "reboot", "patch") and e["status"]:
                expected = e["status"] in (200, 409, 410, 429, 502, 503, 504)
                self.require("P5 errors", expected, "a good call got a wrong error", e)

    def was_rightly_broken_off(self, e):
        """A guest's response that has begun is broken off if its node is taken away. It must not hang, and no other fault excuses it."""
        if e.get("began") != 200 or "seq" not in e["h"] or e.get("failure") == "TimeoutError":
            return False
        # A durable answer that is broken off still holds the work up to its header.
        if e["asked"].get("Torpor-Durable") == "true" and "replayed" not in e["h"] and e["actor"] in self.logs:
            if not any(entry["attempt"] == e["attempt"] for entry in self.logs[e["actor"]]):
                return False
        return any(f["crashes"] and e["h"]["node"] in f.get("names", []) for f in self.faults_in(e["sent"], e["end"]))

    def gave_up_on_a_save(self, e):
        """A durable answer waits while the store refuses saves, so our client may time out. It must have been delivered in time."""
        if e.get("failure") != "TimeoutError" or e["asked"].get("Torpor-Durable") != "true":
            return False
        if not any("refusing" in f for f in self.faults_in(e["end"], e["end"])):
            return False
        replays = [o["body"] for o in self.of_actor[e["actor"]] if o["status"] == 200 and o["op"] == "call" and "replayed" in o["h"]]
        deadline = e["wrote"] + e["wait"] + 1 + self.run["skew"]
        return any(entry["attempt"] == e["attempt"] and entry["wall"] <= deadline for entry in self.logs.get(e["actor"], []) + replays)

    def was_cut_off_after_delivery(self, e):
        """Promise 5 is kept by a delivery. If a fault then takes the node away, the 504 may come when the router gives it up."""
        if e["status"] != 504 or not e["body"]["detail"].startswith("the request was delivered"):
            return False
        if self.ran_later(e):
            return False
        return any(f["crashes"] for f in self.faults_in(e["sent"], e["wrote"] + e["wait"] + 1))

    def ran_later(self, e):
        """A delivery spends the id. So if a later attempt ran, this one was not delivered, unless a rebuild has forgotten it."""
        for later in self.of_actor[e["actor"]]:
            if later.get("key") == e["key"] and later["sent"] > e["end"] and is_first_answer(later):
                return not any("registry_lost" in f for f in self.faults_in(e["sent"], later["end"]))
        return False

    def judge_names(self):
        made = {e["actor"]: e["template"] for e in self.ops["create"] if e["status"] in MADE}
        forks = [e for e in self.ops["fork"] if e["status"] in MADE]
        made.update({e["copy"]: "guest" for e in forks})
        deleted = {e["actor"] for e in self.ops["delete"] if e["status"] in (204, 404)}
        doubtful = {e["actor"] for e in self.ops["delete"]} - deleted
        listed = {a["id"]: a["template"] for e in self.ops["list"] if e["status"] == 200 for a in e["body"]["actors"]}
        for actor, template in made.items():
            if actor in deleted:
                self.require("G3", actor not in listed, "a deleted actor is back", actor)
            elif actor not in doubtful:
                self.require("G1", listed.get(actor) == template and actor in self.logs, "an actor is gone, or cannot be read", actor)
        asked_for = {e["actor"] for e in self.ops["create"]} | {e["copy"] for e in self.ops["fork"]}
        self.require("G1", not listed.keys() - asked_for, "an actor has a name that nobody gave", listed.keys() - asked_for)
        clones = {template: actor for actor, template in made.items()}
        for e in forks + [e for e in self.ops["snapshot"] if e["status"] in MADE]:
            log = self.logs.get(e["copy"] if e["op"] == "fork" else clones.get(e["copy"]))
            whole = log and (not e["holds"] or any(entry["attempt"] == e["holds"] for entry in log))
            self.require("G2", whole, "a fork or a snapshot is gone, or lacks its source's durable request", e)

    def judge_tokens(self):
        revoked = {e["id"] for e in self.ops["revoke"] if e["status"] == 204}
        doubtful = {e["id"] for e in self.ops["revoke"]} - revoked
        for e in self.ops["use-token"]:
            if e["status"] not in (0, 503) and e["id"] not in doubtful:
                self.require("G4", e["status"] == (401 if e["id"] in revoked else 200), "a token or its revocation was forgotten", e)

    def judge_clocks(self):
        for e in self.kinds["slept"]:
            before, after = e["before"]["body"], e["after"]["body"]
            if count(e["before"]) != count(e["after"]) or after["n"] != before["n"] + 1:
                continue
            asleep = e["after"]["sent"] - e["pause"]["end"]
            passed = {clock: after[clock] - before[clock] for clock in ("wall", "boottime", "monotonic")}
            slack = 0.1 + self.run["skew"]
            ok = min(passed["wall"], passed["boottime"]) >= asleep - slack and passed["monotonic"] >= 0
            self.require("C1", ok, f"a clock missed a sleep of {asleep:.2f} s: {passed}", e["pause"], e["after"])
            if self.has_prefetch:
                awake = e["after"]["end"] - e["before"]["sent"] - asleep
                ok = passed["monotonic"] <= awake + slack
                self.require("C1 monotonic", ok, f"the monotonic clock ran in a sleep: {passed}", e["pause"], e["after"])

    def judge_output(self):
        for e in self.ops["output"]:
            if e["status"] == 200 and not self.faults_in(e["leak"]["sent"], e["end"]):
                self.require("M4", "Out of memory: killed process" in e["body"], "the output does not tell of a kill", e)

    def judge_outages(self):
        for e in self.ops["overdue"]:
            if e["status"] == 200 and e["cause"] == "full":
                self.judge_delivery_on_a_full_store(e)
            else:
                self.require("H2", is_refusal_with(e["cause"], e), "an overdue actor's request was not refused with the cause", e)
        # This applies once to each cause, so its floor asks for both outages.
        for last in {e["cause"]: e for e in self.ops["overdue"]}.values():
            self.require("H2 tried", last["status"] != 200, "the run is too weak: no pause was tried on an overdue actor", last)
        for e in self.calls:
            if e.get("overdue") and e["op"] == "delete":
                self.require("H3", e["status"] == 204, "a DELETE was not accepted while saves were overdue", e)
            elif e.get("overdue"):
                # A pause cannot end before its save does. A reboot that was accepted says `unconfirmed`, and ends later.
                accepted = (200, 503, 504) if e["op"] == "pause" else (200, 504)
                self.require("H3", e["status"] in accepted, "a call was not accepted while saves were overdue", e)
        for last in {e["key"]: e for e in self.calls if "mended" in e}.values():
            self.require("H4", last["status"] == 200 and last["end"] - last["mended"] < 120, "saves did not resume in two minutes", last)

    def judge_delivery_on_a_full_store(self, e):
        """A full store can gain room, so the actor may have been saved. It must have been refused, with the cause, before that."""
        earlier = [o for o in self.of_actor[e["actor"]] if o["sent"] < e["sent"]]
        answers = list(filter(is_first_answer, earlier))
        last_answered = max(a["end"] for a in answers)
        refusals = [o for o in earlier if o["op"] == "call" and o["sent"] >= last_answered]
        heads = [o for o in self.ops["head"] if o["after"] == e["attempt"] and o["status"] == 200]
        problem = None
        if not all(count(a) == count(e) and a["h"]["epoch"] <= e["h"]["checkpoint"] for a in answers):
            problem = "a request was delivered though an overdue answer was not saved"
        elif not any(head["body"]["checkpoint"] >= max(a["h"]["epoch"] for a in answers) for head in heads):
            problem = "the registry does not have the save that the node reported"
        elif not refusals:
            problem = "the run is too weak: the actor was not refused while its last answer was unsaved"
        elif not all(is_refusal_with(e["cause"], refusal) for refusal in refusals):
            problem = "an overdue actor's request was not refused with the cause"
        self.require("H2", problem is None, problem, *refusals, e)

    def judge_run(self):
        for e in self.kinds["claim"]:
            self.require("R1", e["ok"], "it is not true that " + e["what"], e.get("seen"))
        self.require("R1", self.kinds["finished"] and not self.kinds["broken"], "the run broke off", *self.kinds["broken"])
        for quiet in self.kinds["quiet"]:
            for actor in quiet["timers"]:
                beats = [entry for entry in self.logs.get(actor, []) if entry["path"] == "/timers/beat" and entry["wall"] > quiet["at"]]
                self.require("T6", beats, "a repeating timer has ended", actor)
        floors = FLOORS | FLOORS_OF_MODES.get(self.run["mode"], {})
        if self.has_prefetch:
            floors |= {"C1 monotonic": 3, "C2": 20}
        for rule, floor in floors.items():
            self.require("R2", self.applied[rule] >= floor, f"the run is too weak: {rule} applied {self.applied[rule]} times")


class History:
    """One actor's calls. Its log at the final audit tells which of them have lasted."""

    def __init__(self, judge, actor, events):
        self.j = judge
        self.require = judge.require
        self.actor = actor
        self.events = events
        self.answers = sorted(filter(is_first_answer, events), key=lambda e: e["h"]["seq"])
        self.pauses = [e for e in events if e["op"] == "pause" and e["status"] == 200]
        self.reboots = collections.defaultdict(list)
        for e in events:
            if e["op"] == "reboot" and e["status"] not in REFUSED:
                self.reboots[e["key"]].append(e)
        self.log = judge.logs.get(actor)
        self.kept = {entry["attempt"] for entry in self.log or []}

    def is_lost(self, answer):
        return self.log is not None and answer["body"]["attempt"] not in self.kept

    def judge(self):
        self.judge_order()
        self.judge_once()
        self.judge_repeats()
        self.judge_guest()
        self.judge_reboots()
        self.judge_limits()
        self.judge_hold()
        if self.log is not None and self.actor in self.j.finals:
            self.judge_losses()
            self.judge_log()

    def judge_order(self):
        for a, b in zip(self.answers, self.answers[1:]):
            self.require("P4 order", a["h"]["seq"] < b["h"]["seq"] and a["sent"] < b["end"], "a seq repeats or falls", a, b)
            for name in "epoch", "rollbacks", "checkpoint":
                # A durable answer names a checkpoint that was made after it ran, and perhaps after the next request ran too.
                if name != "checkpoint" or a["end"] < b["sent"]:
                    self.require("P1 headers", a["h"][name] <= b["h"][name], f"Torpor-{name} fell", a, b)
            gap = b["body"]["n"] - a["body"]["n"]
            follows = gap > 0 and (gap >= len(b["body"]["tail"]) or b["body"]["tail"][-1 - gap] == a["attempt"])
            if count(a) == count(b):
                self.require("P1 silent", follows, "work was lost, and Torpor-Rollbacks did not rise", a, b)
            else:
                self.require("P1 headers", a["h"]["epoch"] < b["h"]["epoch"], "an epoch spans a rollback", a, b)
            faults = self.j.faults_in(a["sent"], b["end"])
            if not any(f["crashes"] for f in faults):
                asked = sum(self.may_fall_between(tries, a["sent"], b["end"]) for tries in self.reboots.values())
                self.require("B4", count(b) - count(a) <= asked, "a rollback has no crash or reboot behind it", a, b)
            if any(a["sent"] < f.get("registry_lost", 0) < b["sent"] for f in faults):
                self.require("G5", count(b) > count(a), "a rebuild was silent", a, b)
        for e in self.answers:
            same = all(e["body"][name] == e["h"][name] for name in ("seq", "epoch")) and e["body"]["attempt"] == e["attempt"]
            self.require("P4 order", same and e["body"]["actor"] == self.actor, "an answer is not the one to its request", e)

    @staticmethod
    def may_fall_between(tries, start, end):
        answered = [e["end"] for e in tries if e["status"] == 200]
        return tries[0]["sent"] < end and (not answered or min(answered) > start)

    def judge_once(self):
        ran = self.kept | {attempt for e in self.answers for attempt in e["body"]["tail"]}
        of_key = collections.defaultdict(list)
        for e in self.events:
            if e["attempt"] in ran:
                of_key[e["key"]].append(e)
                self.require("P5 refused", e["status"] not in NOT_DELIVERED, "a refused request ran", e)
        for runs in of_key.values():
            once = all(self.may_be_forgotten(a, b) for a, b in zip(runs, runs[1:]))
            self.require("P4 once", once, "an id ran twice", *runs)

    def may_be_forgotten(self, first, again):
        """registry.md lets a rebuild forget an unsaved id, unless a durable answer was made after its delivery."""
        if first["attempt"] in self.kept:
            return False
        for f in self.j.faults_in(first["sent"], again["end"]):
            later = [e for e in self.j.durables if e["sent"] > first["end"] and e["end"] < f["start"]]
            if "registry_lost" in f and not later:
                self.j.applied["(ids that a rebuild may forget, and did)"] += 1
                return True
        return False

    def judge_repeats(self):
        firsts = collections.defaultdict(list)
        for e in self.answers:
            firsts[e["key"]].append(e)
        for e in self.events:
            replayed = "replayed" in e["h"] and e["op"] == "call"
            if e["op"] != "call" or not (replayed or e["status"] in (409, 410)):
                continue
            if e["status"] == 410:
                lasted = any(entry["key"] == e["key"] for entry in self.log or [])
                self.require("P4 repeat", not lasted, "`rolled_back` was said of a request that lasted", e)
            elif len(firsts[e["key"]]) == 1:
                first = firsts[e["key"]][0]
                if replayed and first["end"] < e["sent"] and e["body"]["attempt"] == first["attempt"]:
                    same = e["body"] == first["body"] and e["h"]["seq"] == first["h"]["seq"]
                    self.require("P4 repeat", same, "a replay differs", first, e)
                undone = any(o["h"]["seq"] > first["h"]["seq"] and o["body"]["n"] <= first["body"]["n"] and o["end"] < e["sent"]
                             for o in self.answers)
                hides = undone and (not replayed or e["body"]["attempt"] == first["attempt"])
                self.require("P4 repeat", not hides, "a repeat hid a loss", first, e)
            if replayed and e["asked"]["Torpor-Durable"] == "true":
                self.require("P1 durable", not self.is_lost(e), "a durable replay was lost", e)

    def judge_guest(self):
        for e in self.answers:
            body = e["body"]
            self.require("I1", not body["damage"], f"the guest found damage in {body['damage']}", e)
            writer = self.j.attempts.get(body["mark"], {})
            self.require("F1", body["mark"] == "unchanged" or writer.get("actor") == self.actor, "it sees another actor's write", e)
            if "netns" in body:
                self.require("N1", body["netns"], "a connection in `unshare -rn` broke", e)
            if "leak" in body:
                self.require("M2", body["leak"]["status"] == -9, "a child that leaks was not killed", e)
            if e.get("limit") and not self.has_doubtful_patch(e["end"]):
                # The guest itself holds under 110 MiB. sandbox.md gives the ceiling.
                within = e["limit"] - 110 <= body["leak"]["mib"] <= e["limit"] * 9 / 8 + 128
                self.require("M3", within, f"a limit of {e['limit']} MiB was not in force", e)
        for e in self.events:
            if e["status"] == 502 and not self.j.faults_in(e["sent"], e["end"]):
                rebooted = any(self.may_fall_between(tries, e["sent"], e["end"]) for tries in self.reboots.values())
                resized = any("disk" in o.get("limits", {}) and o["sent"] < e["end"] and e["sent"] < o["end"] for o in self.events)
                self.require("B4", rebooted or resized, "a request was interrupted for no reason", e)

    def has_doubtful_patch(self, now):
        """A PATCH that got no answer may yet take effect. This allows it 10 s."""
        unanswered = [e for e in self.events if e["op"] == "patch" and e["status"] in (0, 504) and "wrote" in e]
        return any(e["sent"] < now < e["end"] + 10 for e in unanswered)

    def judge_reboots(self):
        for tries in self.reboots.values():
            done = next((e for e in tries if e["status"] == 200), None)
            if not done:
                continue
            before = [e for e in self.answers if e["end"] < tries[0]["sent"]]
            higher = all(count(e) < count(done) and e["h"]["checkpoint"] < done["body"]["checkpoint"] for e in before)
            self.require("B1", higher, "a reboot did not raise the count and the checkpoint", done)
            old_boots = {e["body"]["boot"] for e in before}
            survivors = [e for e in self.answers if e["sent"] > done["end"] and e["body"]["boot"] in old_boots]
            self.require("B1", not survivors, "a process outlived a reboot", done, *survivors[:1])
            lost = [e for e in self.answers if count(e) == count(done) - 1 and e["end"] < tries[0]["sent"] and self.is_lost(e)]
            self.require("B2", not lost, "a reboot lost files", done, *lost[:1])

    def judge_limits(self):
        patches = [e for e in self.events if e["op"] == "patch" and e["status"] not in REFUSED]
        for e in self.events:
            if e["op"] not in ("get", "final", "patch") or e["status"] != 200:
                continue
            for name in "memory", "cpus", "disk":
                earlier = [p for p in patches if name in p["limits"] and p["sent"] <= e["sent"]]
                answered = [p for p in earlier if p["status"] == 200]
                if answered:
                    allowed = [answered[-1]] + [p for p in earlier if p["status"] != 200 and p["end"] > answered[-1]["sent"] - 10]
                    ok = any(e["body"][name] == p["limits"][name] for p in allowed)
                    self.require("M1", ok, f"a PATCH of {name} was forgotten", answered[-1], e)

    def judge_hold(self):
        limit = 3 * self.j.run["checkpoint_every"]
        outages = [f["refusing"] for f in self.j.faults if len(f.get("refusing", [])) == 2]
        first_of_epoch = {}
        for b in self.answers:
            a = first_of_epoch.setdefault(b["h"]["epoch"], b)
            self.require("H1", b["sent"] - a["end"] <= limit, "a request was delivered though a save was overdue", a, b)
        for start, end in outages:
            during = [e for e in self.answers if start < e["sent"] and e["end"] < end]
            for b in during:
                overdue = [a for a in during if b["sent"] - a["end"] > limit and b["h"]["checkpoint"] < a["h"]["epoch"]]
                self.require("H1", not overdue, "a request was delivered though the store had refused a save for too long", *overdue[:1], b)

    def judge_losses(self):
        final = self.j.finals[self.actor]
        digests = []
        digest = hashlib.sha1()
        for line in self.j.lines[self.actor]:
            digest.update(line.encode() + b"\n")
            digests.append(digest.hexdigest()[:12])
        saved = collections.Counter()
        for e in self.answers + self.pauses:
            saved[count(e)] = max(saved[count(e)], e["h"]["checkpoint"])
        for e in self.answers:
            lost = self.is_lost(e)
            listed = any(span["first_seq"] <= e["h"]["seq"] <= span["last_seq"] for span in final["lost"])
            self.require("P1 list", lost == listed, "`lost` is not true", e, final)
            if lost:
                self.require("P1 lost", final["rollbacks"] > count(e), "a loss was not counted", e)
            else:
                self.require("P3", digests[e["body"]["n"] - 1:][:1] == [e["body"]["digest"]], "an answer came from another history", e)
            if e["asked"]["Torpor-Durable"] == "true":
                self.require("P1 durable", not lost and e["h"]["checkpoint"] >= e["h"]["epoch"], "a durable answer was not saved", e)
            if saved[count(e)] >= e["h"]["epoch"]:
                self.require("P1 saved", not lost, "a request in a reported checkpoint was lost", e)
        for pause in self.pauses:
            before = [e for e in self.answers if e["end"] < pause["sent"] and count(e) == count(pause)]
            missing = [e for e in before if self.is_lost(e) or e["h"]["epoch"] > pause["body"]["checkpoint"]]
            self.require("P2", not missing, "a pause did not hold all before it", pause, *missing[:1])

    def judge_log(self):
        own = [entry for entry in self.log if entry["actor"] == self.actor]
        self.require("P4 once", len({entry["key"] for entry in own}) == len(own), "an id is in the log twice", self.actor)
        unused = list(self.reboots.values())
        skew = self.j.run["skew"]
        for a, b in zip(own, own[1:]):
            self.require("P4 order", a["seq"] < b["seq"] and a["epoch"] <= b["epoch"], "the guest saw a seq or an epoch fall", a, b)
            if a["boot"] != b["boot"]:
                cause = next((tries for tries in unused if self.may_fall_between(tries, a["wall"] - skew, b["wall"] + skew)), None)
                self.require("B3", cause, "memory was given up, and nobody had asked", a, b)
                if cause:
                    unused.remove(cause)


def main(folder):
    paths = [path for path in (folder + "/record.jsonl", folder + "/faults.jsonl") if os.path.exists(path)]
    lines = [line for path in paths for line in open(path)]
    judge = Judge([json.loads(line) for line in lines]).judge()
    print("applied:", ", ".join(f"{rule} {times}" for rule, times in sorted(judge.applied.items())))
    for rule, cases in judge.broken.items():
        for what, evidence in cases[:3]:
            print(f"FAIL {rule}, one of {len(cases)}: {what}", *map(brief, evidence), sep="\n    ")
    plants = [(rule, plant) for rule, plant in PLANTS if judge.applied[rule]]
    found = 0
    for rule, plant in plants:
        spoiled = Judge([json.loads(line) for line in lines])
        plant(spoiled)
        if len(spoiled.judge().broken[rule]) > len(judge.broken.get(rule, [])):
            found += 1
        else:
            print(f"FAIL the judge missed a planted fault: {plant.__name__}")
    passed = not judge.broken and found == len(plants)
    print(f"{'passed' if passed else 'FAILED'}: {judge.run['mode']}, {len(judge.calls)} calls, {len(judge.faults)} faults,",
          f"{judge.applied['B2']} reboots, {judge.applied['P1 lost']} answers lost, {found} of {len(plants)} planted faults found,",
          "with prefetch" if judge.has_prefetch else "in a build without prefetch")
    return passed


if __name__ == "__main__":
    sys.exit(not main(sys.argv[1]))
