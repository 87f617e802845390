#!/usr/bin/env python3
"""Judges a record against the list in ../README.md, and then plants faults in it to show that it would have objected.

    judge.py FOLDER
"""
import json, sys
from collections import Counter, defaultdict
import plant

# A guest's clock is taken to be this near to the recorder's, in seconds. They are on one machine.
SKEW = 0.05
CHECKS = "workers", "states", "clocks", "saves", "turns", "rollbacks", "connections", "incarnations", "leases", "sandboxes", "secrets", "run"


def show(e):
    return {k: v for k, v in e.items() if k not in ("asked", "ancestors") and len(str(v)) < 600} if isinstance(e, dict) else e


def kind_of(actor):
    return actor.split("-")[0]


def stream_of(e):
    return [json.loads(text) for _, text in e.get("lines", [])]


class Judge:
    def __init__(self, events, checks=CHECKS):
        self.wrong, self.judged, self.figures = [], Counter(), {}
        self.kinds, self.ops, self.answers = defaultdict(list), defaultdict(list), defaultdict(list)
        for e in events:
            self.kinds[e["kind"]].append(e)
            if e["kind"] == "http":
                self.ops[e["op"]].append(e)
                if "key" in e and e["status"] == 200 and not e["h"].get("replayed"):
                    self.answers[e["actor"]].append(e)
        for answers in self.answers.values():
            answers.sort(key=lambda e: e["h"]["seq"])
        self.settings = self.kinds["run"][0]
        self.mode = self.settings["mode"]
        self.audits = [e for e in self.ops["audit"] + self.ops["audit-copy"] if e["status"] == 200]
        # final has each actor's chain at the end, and kept has the ids in all of them.
        self.final = {e["actor"]: e["body"]["notes"] for e in self.ops["audit"] if e["status"] == 200}
        self.kept = {n["id"] for notes in self.final.values() for n in notes}
        self.calls = {e["note"]["id"]: e for e in self.kinds["call"]}
        self.words = {e["ask"]: e["words"] for e in self.kinds["words"]}
        self.gets = defaultdict(list)
        for e in self.ops["get"]:
            if e["status"] == 200:
                self.gets[e["actor"]].append(e)
        for check in checks:
            getattr(self, check)()

    def want(self, rule, ok, *seen):
        self.judged[rule] += 1
        if not ok:
            self.wrong.append((rule, [show(s) for s in seen]))

    def disturbed(self, start, end):
        return any(f["start"] < end and start < f["end"] for f in self.kinds["fault"])

    def stalled(self, start, end):
        return sum(max(0, min(end, s["end"]) - max(start, s["start"])) for s in self.kinds["stall"])

    def gets_between(self, actor, start, end):
        return [e for e in self.gets[actor] if start < e["sent"] and e["end"] < end]

    def silences(self):
        """Yields each call, with the time from its arrival to its first word, unless a crash came near."""
        for ask, words in self.words.items():
            call = self.calls[ask]
            if words and (self.mode == "gentle" or not self.disturbed(call["seen"] - 5, words[0][0])):
                yield call, call["seen"], words[0][0]

    def workers(self):
        """A build has not begun its response, so all of it ran on the node that answered."""
        stretches, builds = defaultdict(list), defaultdict(list)
        for e in self.ops["build"]:
            if e["status"] == 200 and not e["h"].get("replayed") and e["body"]["stretches"]:
                own = e["body"]["stretches"]
                # A wake may compute for 100 ms without a worker, while it loads its pages.
                excused = 0.1 if e["h"].get("woke-from") in ("disk", "remote") else 0
                for start, end in own:
                    if end - start > excused:
                        stretches[e["h"]["node"]].append((start + max(excused, 0.01), end - 0.01, e["actor"]))
                    excused -= end - start
                builds[e["h"]["node"]].append((own[0][0], own[-1][1], e["actor"]))
        for node, all_stretches in stretches.items():
            for at, _, _ in all_stretches:
                running = {actor for start, end, actor in all_stretches if start <= at < end}
                self.want("W1 a worker runs one actor at a time", len(running) <= self.settings["workers"], node, at, sorted(running))
                begun = {actor for start, end, actor in builds[node] if start <= at < end}
                if len(begun) > self.settings["workers"]:
                    self.judged["(W2 more builds were taking turns than the node has workers)"] += 1

    def states(self):
        for call, start, _ in self.silences():
            end = self.words[call["note"]["id"]][-1][0]
            if self.mode != "gentle" and self.disturbed(start, end):
                continue
            for e in self.gets_between(call["note"]["actor"], start, end):
                self.want("W3 an actor in the middle of a call is not asleep", e["body"]["state"] != "asleep", e, call)
                if e["body"]["state"] == "waiting":
                    self.judged["(W3 it was waiting)"] += 1

    def clocks(self):
        """A call that was answered had one connection, so its actor cannot have slept. Each note reads the monotonic clock twice."""
        for notes in self.final.values():
            asks = {n["id"]: n for n in notes if n["what"] == "ask"}
            for n in notes:
                if n["what"] == "word" and (call := self.calls.get(n["ask"])) and (ask := asks[n["ask"]]):
                    first_word = self.words.get(n["ask"], [(0, "")])[0]
                    if n["word"] == first_word[1]:
                        self.want("W4 a waiting actor's clocks run", n["monotonic"][1] - ask["monotonic"][0] >= first_word[0] - call["seen"] - 0.25, ask, n)

    def saves(self):
        """Two saves may follow the start of a silence: one that was under way, and one of what the guest did after that."""
        for call, start, end in self.silences():
            actor = call["note"]["actor"]
            if kind_of(actor) != "quiet":
                continue
            # A resume gives the guest a worker, even on the node where it is. So the silence is judged afresh from each resume.
            resumes = sorted(e["end"] for e in self.ops["move"] if e["actor"] == actor and start < e["end"] < end)
            for since, until in zip([start] + resumes, resumes + [end]):
                seen = {e["body"]["checkpoint"] for e in self.gets_between(actor, since + 1, until)}
                if seen:
                    self.want("W5 an actor that has not run is not saved again", len(seen) <= 3, call, sorted(seen))
        for e in self.ops["blocking"]:
            if e["status"] == 200 and not e["h"].get("replayed"):
                for get in self.gets_between(e["actor"], e["sent"], e["body"]["note"]["made"] - SKEW):
                    self.want("W6 no cut before a response has begun is committed", get["body"]["checkpoint"] < e["h"]["epoch"], e, get)
        for e in self.ops["status"]:
            if e["status"] == 200 and e["actor"] in self.final:
                for n in self.final[e["actor"]]:
                    if n["what"] == "request":
                        lost = any(r["first_seq"] <= n["seq"] <= r["last_seq"] for r in e["body"]["lost"] or [])
                        self.want("W6 no part of a lost request lives on", not lost, n, e)

    def turns(self):
        """With no rollback, only a deadline may break a call, and none of these calls comes near one."""
        seen = defaultdict(list)
        for call in self.kinds["call"]:
            seen[call["note"]["turn"], call["note"]["call"]].append(call)
        for t in self.kinds["turn"]:
            started, after = t["started"], t["after"]
            if after["status"] != 200 or after["h"]["rollbacks"] != started["h"]["rollbacks"]:
                continue
            self.want(f"W7 a turn goes on with no request ({t['how']})", t["ended"], t["order"], started, after)
            # Where nodes are cut off, a connection can break with no rollback.
            if self.mode == "harsh" and self.disturbed(started["sent"], t["end"]):
                continue
            for n in range(t["order"]["calls"]):
                calls = seen[t["order"]["turn"], n]
                self.want("W8 no call is repeated", len(calls) <= 1 or self.rollbacks_explain(t, calls), t["order"], t["how"], *calls)
            if after["h"]["node"] != started["h"]["node"] and self.disturbed(started["sent"], t["end"]):
                self.judged["(W8 the turn changed nodes)"] += 1
        if self.mode == "gentle":
            for actor, answers in self.answers.items():
                if kind_of(actor) != "crasher":
                    self.want("W8 moves, drains and orderly restarts roll nothing back", answers[-1]["h"]["rollbacks"] == 0, answers[-1])

    def rollbacks_explain(self, turn, calls):
        """A later rollback may take the guest back into a turn. Each explains one repeat of a call, and none before the fault that caused it."""
        count, answers = turn["after"]["h"]["rollbacks"], self.answers[turn["actor"]] + [turn["after"]]
        allowed = max(e["h"]["rollbacks"] for e in answers) - count
        last_sound = max(e["end"] for e in answers if e["h"]["rollbacks"] == count)
        faults = [f for f in self.kinds["fault"] if f["end"] > last_sound]
        repeats = sorted(call["seen"] for call in calls)[1:]
        if not allowed or not faults or repeats[0] < max(last_sound, faults[0]["start"]):
            return False
        if self.mode == "harsh":  # A further fault can break a repeated call with no rollback.
            allowed += sum(f["start"] < repeats[-1] for f in faults[1:])
        return len(repeats) <= allowed

    def rollbacks(self):
        """The server has had a call. The next answer must show that the guest remembers it, or a higher count than the request before it."""
        by_key = {e["key"]: e for answers in self.answers.values() for e in answers}
        for call in self.kinds["call"]:
            ask = call["note"]
            before = by_key.get(ask["request"])
            if not before or before["actor"] != ask["actor"] or kind_of(ask["actor"]) == "forker":
                continue
            after = next((e for e in self.answers[ask["actor"]] if e["sent"] > call["seen"] and e["body"]), None)
            if after:
                remembered = ask["id"] in after["body"]["asks"]
                self.want("W9 the loss of a call raises the count", remembered or after["h"]["rollbacks"] > before["h"]["rollbacks"], call, before, after)
                if kind_of(ask["actor"]) == "ambushed":
                    self.judged["(W9 the node died as an idle guest's call arrived)"] += 1
                if not remembered:
                    self.judged["(W9 a call was lost)"] += 1

    def connections(self):
        """If a connection outlived a rollback, the guest's words would have a gap, or some would have been sent after the crash."""
        sent_at = {word: at for words in self.words.values() for at, word in words}
        crashes = defaultdict(list)
        for e in self.ops["crash"]:
            if e["h"].get("error") == "interrupted":
                crashes[e["actor"]].append(e)
        forks = {e["copy"]: e for e in self.ops["fork"] if e["status"] in (200, 201)}
        for audit in self.audits:
            self.want("W10 memory is intact", audit["body"]["intact"], audit)
            got = defaultdict(list)
            for n in audit["body"]["notes"]:
                if n["what"] == "word":
                    got[n["ask"]].append(n["word"])
            for ask, words in got.items():
                if ask not in self.words:
                    continue
                sent, call = [word for _, word in self.words[ask]], self.calls[ask]
                self.want("W10 a guest gets the words of its own call, in order and with no gap", words == sent[:len(words)], call, words)
                last = sent_at.get(words[-1], 0)
                for e in crashes[audit["actor"]]:
                    if call["seen"] < e["sent"] < call["seen"] + 5:
                        self.want("W11 no connection outlives a rollback", last < e["end"], call, e)
                fork = forks.get(audit["actor"])
                if fork and call["seen"] < fork["sent"] < call["seen"] + 5:
                    self.want("W11 no connection lives on in a fork", last < fork["end"], call, fork)

    def incarnations(self):
        """Where a lost branch left the chain that lasted, the lasting note is a later incarnation's. Nothing made after it may get out."""
        outputs = [("a call", e["note"]["actor"], e["note"]) for e in self.kinds["call"]]
        outputs += [("an upload", e["note"]["actor"], e["note"]) for e in self.kinds["upload"] if e["note"]]
        outputs += [("a stream", e["actor"], n) for op in ("talk", "streamed", "hang-up") for e in self.ops[op] for n in stream_of(e)]
        for way, actor, n in outputs:
            if actor not in self.final or kind_of(actor) == "forker":  # A copy goes on under its source's name.
                continue
            chain = self.final[actor]
            successors = [chain[height] for height, id in n["ancestors"] if height < len(chain) and chain[height]["id"] != id]
            self.want(f"P3 one incarnation: {way}", all(n["made"] < s["made"] + SKEW for s in successors), actor, n, *successors[-1:])
            if successors:
                self.judged[f"(P3 {way} of a lost branch)"] += 1
        lines = defaultdict(list)
        for e in self.kinds["upload"]:
            lines[e["connection"]].append(e)
        for uploads in lines.values():
            whole = all(e["intact"] for e in uploads) and [e["note"]["n"] for e in uploads] == list(range(len(uploads)))
            self.want("W12 an upload's bytes arrive once and in order", whole, uploads[0])
        for e in self.ops["talk"]:
            numbers = [n["n"] for n in stream_of(e)]
            self.want("W12 a stream's bytes arrive once and in order", numbers == list(range(len(numbers))), e)

    def leases(self):
        """A node renews its lease so often that at least two thirds of it are always left."""
        left = self.settings["lease"] * 2 / 3
        for e in self.kinds["lease"]:
            self.want("W13 a dead process loses its lease before that runs out", e["end"] - e["start"] - self.stalled(e["start"], e["end"]) < left - 1, e)
            self.figures.setdefault("seconds from a kill until a router no longer lists the node", []).append(round(e["end"] - e["start"], 2))
        for e in self.kinds["blink"]:
            if e["end"] - e["start"] < self.settings["lease"] * 2 / 5:
                self.want("W14 a stalled node keeps its lease for two fifths of its time", e["listed"], e)

    def sandboxes(self):
        """A crash may cost a sandbox 30 s, or a lease, and the work since its last save. The limits here are well above that, and far below a run's length."""
        allowed = 60 if self.mode == "harsh" else 30
        for e in self.ops["tick"]:
            if e["status"] == 200 and e["actor"] in self.final:
                times = [n["made"] for n in self.final[e["actor"]] if n["what"] in ("tick", "request")]
                late = [b - a - e["every"] - self.stalled(a, b) for a, b in zip(times, times[1:])]
                self.want("W16 a running E2B sandbox makes progress with no request", max(late) < allowed, e, max(late))
                self.figures.setdefault("seconds by which each sandbox's latest tick was late", []).append(round(max(late), 1))

    def secrets(self):
        versions = {e["value"]: e["version"] for e in self.kinds["secret"]}
        changes = [e for e in self.ops["secret"] if e["status"] in (200, 201)]
        # An attempt with an unknown outcome may take effect at any later time.
        in_doubt = {e["version"] for e in self.ops["secret"] if e["status"] not in (200, 201)}
        for call in self.kinds["call"]:
            if call["port"] != "secret":
                self.want("Y1 no other port gets the secret", call["key"] == "placeholder", call)
                continue
            version = versions.get(call["key"], 0)
            newest = max(e["version"] for e in changes if e["end"] < call["note"]["made"] - SKEW)
            self.want("Y2 a call has the secret, and a change counts at once", version >= newest or version in in_doubt, call, newest)
        for e in self.audits:
            self.want("Y3 no guest or fork holds the secret, though the search finds a decoy", e["body"]["keys"] == ["key-0-0123456789"], e["actor"], e["body"]["keys"])
        for e in self.ops["secret"] + self.ops["secrets"] + self.ops["status"]:
            self.want("Y4 no call returns the secret", "key-" not in str(e["body"]), e)
        for e in self.kinds["disks"]:
            self.want("Y4 no file has the secret in the clear, though the search finds its name", e["named"] and not e["found"], e)

    def run(self):
        self.want("R1 the clients ran to the end", self.kinds["finished"] and not self.kinds["broken"], *[e["trace"][-700:] for e in self.kinds["broken"]])
        self.want("R1 the cluster stops cleanly", [e["status"] for e in self.kinds["stopped"]] == [0])
        for actor in {e["actor"] for e in self.ops["create"]}:
            self.want("R1 every actor answers in the end", actor in self.final, actor)
        floors = {"W3": 50, "(W3": 50, "W4": 20, "W7": 5, "W8 no": 10, "W9": 20, "Y2": 3}
        if self.mode != "tight":
            floors.update({"W1 ": 200, "(W2": 5, "W6 no cut": 20, "W11 no connection outlives": 1, "W11 no connection lives": 1, "W12": 10, "W16": 6})
        if self.mode == "gentle":
            floors.update({"W5": 1, "(W8": 10})
        if self.mode == "harsh":
            floors.update({"(W9 a call": 3, "(W9 the node": 2, "(P3 an upload": 20, "(P3 a stream": 20, "W13": 2, "W14": 1})
        if self.mode == "tight":
            lowered = sum(e["values"]["torpor_waiting_lowered_total"] for e in self.kinds["metrics"])
            self.judged["(W15 a waiting actor left RAM)"] = int(lowered)
            floors["(W15"] = 5
        for rule, floor in floors.items():
            count = sum(n for r, n in self.judged.items() if r.startswith(rule))
            self.want("R2 the run was strong enough", count >= floor, rule, count, floor)


if __name__ == "__main__":
    events = [json.loads(line) for line in open(sys.argv[1] + "/record.jsonl")]
    j, shown = Judge(events), Counter()
    for rule, n in sorted(j.judged.items()):
        bad = sum(r == rule for r, _ in j.wrong)
        print("FAIL" if bad else "ok  ", f"{rule}: {n}" + f", of which {bad} failed" * bool(bad))
    for rule, seen in j.wrong:
        shown[rule] += 1
        if shown[rule] <= 3:
            print(f"\n{rule}\n    {json.dumps(seen):.2500}")
    for name, figure in j.figures.items():
        print(f"{name}: {figure}")
    planted, missed = plant.try_all(Judge, j.mode, events)
    print(f"{len(j.kinds['http'])} requests, {len(j.kinds['call'])} outbound calls, {len(j.kinds['fault'])} faults: "
          f"{len(j.wrong)} violations. Of {planted} planted ones it missed {missed or 'none'}")
    sys.exit(bool(j.wrong or missed))
