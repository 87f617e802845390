#!/usr/bin/env python3
"""Judges a record against the list in README.md, and then plants faults in it to show that it would have objected.

    judge.py FOLDER

Faults from outside go in FOLDER/faults.jsonl: {"kind": "fault", "what": "kill", "start": 1.5, "end": 9, "routers": [URL]}.
"""
import base64, os, json, sys, zlib
from collections import Counter, defaultdict
from urllib.parse import parse_qs, urlsplit
import plant

RETRYABLE = 0, 429, 503, 504


def listed(ranges, seq):
    return any(r["first_seq"] <= seq <= r["last_seq"] for r in ranges or [])


def output(command):
    return zlib.decompress(base64.b64decode(command["out"])).decode(errors="replace")


def show(e):
    return {k: v for k, v in e.items() if k not in ("out", "lines", "fed", "asked") and len(str(v)) < 500}


class Judge:
    def __init__(self, events, only=None):
        self.wrong, self.judged, self.figures = [], Counter(), {}
        self.kinds, self.ops, self.calls = defaultdict(list), defaultdict(list), defaultdict(list)
        for e in events:
            self.kinds[e["kind"]].append(e)
            if e["kind"] == "http":
                self.ops[e["op"]].append(e)
                if "key" in e:
                    self.calls[e["actor"]].append(e)
        self.gentle, self.skew = self.kinds["run"][0]["mode"] == "gentle", self.kinds["run"][0]["skew"]
        self.final = {e["actor"]: e["body"] for e in self.ops["audit"] if e["status"] == 200}
        self.status = {e["actor"]: e["body"] for e in self.ops["timeline"] if e["status"] == 200}
        for check in "requests forks timers commands timeouts tokens incarnations errors run".split() if only is None else only:
            getattr(self, check)()

    def want(self, rule, ok, *seen):
        self.judged[rule] += 1
        if not ok:
            self.wrong.append((rule, [show(s) if isinstance(s, dict) else s for s in seen]))

    def faults(self, start, end, via=None):
        return [f for f in self.kinds["fault"] if f["start"] < end and start < f["end"] and f["what"] != "drain" and (not via or via in f["routers"])]

    def own(self, actor):
        return [n for n in self.final[actor]["notes"] if n["actor"] == actor]

    def lost(self, e):
        return e["actor"] in self.status and listed(self.status[e["actor"]]["actor"]["lost"], e["h"]["seq"])

    def requests(self):
        for actor in {e["actor"] for e in self.ops["audit"]}:
            self.want("K5 an actor outlives its relatives", actor in self.final and actor in self.status, [show(e) for e in self.ops["audit"] if e["actor"] == actor][-1])
        for e in self.ops["audit"] + self.ops["born"]:
            if e["status"] == 200:
                self.want("K5 memory and files are intact", e["body"]["intact"], e)
        for actor in self.final.keys() & self.status.keys():
            notes = [n for n in self.own(actor) if n["what"] == "request"]
            keys, attempts = Counter(n["key"] for n in notes), {n["attempt"] for n in notes}
            self.want("P4 at most once, in order", max(keys.values(), default=0) == 1 and all(a["seq"] < b["seq"] for a, b in zip(notes, notes[1:])), actor)
            for e in self.calls[actor]:
                if e["status"] == 200 and e["op"] != "audit":
                    self.want("P1 an answer is kept, or listed as lost", (e["key"] in keys) != self.lost(e), e)
                    if e["asked"]["Torpor-Durable"] == "true" or e["op"] in ("set", "unset", "ghost", "leave"):
                        self.want("P1 a durable answer, or one with a timer, is kept", e["key"] in keys and e["h"]["checkpoint"] >= e["h"]["epoch"], e)
                    if e["body"]:
                        self.want("O1 the port asked for answers", e["body"]["port"] == e["asked"].get("Torpor-Port", 8080), e)
                        self.want("T5 a client cannot pose as a timer", e["body"]["timer"] is None, e)
                elif e["status"] in (429, 503):
                    self.want("P5 what was refused did not run", e["attempt"] not in attempts, e)
                elif e["status"] in (409, 410):
                    self.want("P1 a repeat hides no loss", (e["key"] in keys) == (e["status"] == 409) or e["status"] == 409 and self.faults(e["end"] - 5, e["end"] + 15), e)
            whole, stays = self.status[actor]["actor"], self.status[actor]["stays"] or []
            self.want("L3 the timeline shows the latest rollback, and no other loss", bool(whole["rollbacks"]) == any(s.get("rolled_back") for s in stays) and all(
                listed(whole["lost"], r["first_seq"]) and listed(whole["lost"], r["last_seq"]) for s in stays for r in each(s.get("lost"))), self.status[actor])

    def forks(self):
        tries, born = defaultdict(list), {e["actor"]: e for e in self.ops["born"] if e["status"] == 200}
        for e in self.ops["fork"]:
            tries[tuple(e["made"])].append(e)
        for made, attempts in tries.items():
            answers = [e for e in attempts if e["status"] in (200, 201)]
            if not answers:
                continue
            first, answer, source = attempts[0], answers[0], attempts[0]["actor"]
            self.want("K4 a repeat makes nothing new", all(e["status"] == 200 and e["body"] == answer["body"] and e["h"]["rollbacks"] == answer["h"]["rollbacks"] for e in answers[1:]), *answers)
            copies = [*made] if "ids" in answer["body"] else [e["actor"] for e in self.ops["create"] if e["template"] == made[0] and e["status"] in (200, 201)]
            pasts = [[n for n in dump["notes"] if n["actor"] != id] for id in copies for dump in (born.get(id, {}).get("body"), self.final.get(id)) if dump]
            self.want("K3 copies begin alike, and stay so", pasts and all(p == pasts[0] for p in pasts), answer)
            if not pasts:
                continue
            held = {n["key"] for n in pasts[0] if n["actor"] == source and n["what"] == "request"}
            for e in self.calls[source]:
                if e["status"] == 200 and e["end"] < first["sent"]:
                    self.want("K1 a copy holds all before it", e["key"] in held or e["h"]["rollbacks"] < answer["h"]["rollbacks"] and self.lost(e), e, answer)
                queued = answer is first and e["via"] == first["via"] and e["sent"] > first["wrote"] + 0.1
                if e["sent"] > answer["end"] or queued:
                    self.want("K2 a copy holds nothing after it", not any(n.get("attempt") == e["attempt"] for n in pasts[0]), e, answer)
            if source in self.final:
                self.want("K3 no crash undoes what a copy holds", self.final[source]["notes"][:len(pasts[0])] == pasts[0], answer)
            elif source in self.status:
                self.want("K5 an actor outlives its relatives", False, source)
        for e in self.kinds["raced"]:
            self.want("K7 a copy made as its origin is deleted is whole", any(n.get("key") == e["key"] for n in self.final.get(e["actor"], {}).get("notes", []))
                      or not any(c["status"] == 200 for c in self.calls[e["source"]]), e)
        spent = set()
        for e in sorted(self.ops["shared"] + self.ops["born"], key=lambda e: e["sent"]):
            if (e["actor"], e["key"]) not in spent:
                self.want("K6 request ids are not shared", e["status"] in (*RETRYABLE, 502) or e["status"] == 200 and "replayed" not in e["h"] and e["body"]["actor"] == e["actor"], e)
            if e["status"] not in (429, 503):
                spent.add((e["actor"], e["key"]))
        for e in self.ops["timers"]:
            if e["status"] not in RETRYABLE:
                self.want("K6 a copy has no timers", e["status"] == 200 and e["body"]["timers"] == [], e)
        for e in self.ops["unmade"]:
            if e["status"] not in RETRYABLE:
                self.want("K4 a refused fork is never made", e["status"] == 404, e)

    def undone_settings(self, actor, name, remembered, last_call):
        """Returns how many settings of a timer a rollback can have undone. Each may leave one call, at its own time or later."""
        rollbacks = self.status[actor]["actor"]["rollbacks"]
        if not rollbacks:
            return 0
        if name.startswith("ghost-"):  # The guest makes such a name up, and sets it once.
            return 1 - remembered
        kept = {n["key"] for n in self.own(actor) if n["what"] == "request"}
        settings = [e for e in self.calls[actor] if e.get("name") == name and "/set?" in e["path"]]
        came_due = [e for e in settings if e["sent"] + float(parse_qs(urlsplit(e["path"]).query)["in"][0]) <= last_call + self.skew]
        undone = {e["key"] for e in came_due if e["key"] not in kept and e["status"] not in (429, 503)}
        # A timer that repeats is set again in answers that no client sees. One rollback can undo both of its repeats.
        repeats = remembered > 1 and any("again=2" in e["path"] for e in settings)
        return len(undone) + (min(2 * rollbacks, 9) if repeats else 0)

    def timers(self):
        delays, settled = [], {e["actor"] for e in self.ops["timers-left"]}
        for actor in self.final:
            notes, asked = self.own(actor), defaultdict(list)
            for e in self.calls[actor]:
                asked[e.get("name")].append(e)
            for name in {n["name"] for n in notes if "name" in n}:
                story, due = [n for n in notes if n.get("name") == name], None
                crashed = self.status[actor]["actor"]["rollbacks"] or any(e["status"] != 200 for e in asked[name] if e["op"] != "leave")
                sets = [n for n in story if n["what"] == "set"]
                for i, n in enumerate(story):
                    if n["what"] != "fire":
                        due = n.get("due")
                    elif due and n["at"] + self.skew >= due:
                        delays.append(n["at"] - due)
                        self.want("T1 a remembered timer fires", True)
                        due = None
                    else:
                        # Not wanted. Only a wish that was undone, or replaced when it was already due, excuses it.
                        before = story[:i]
                        changed = [e for e in asked[name] if e["op"] in ("unset", "ghost") and e["sent"] < n["at"]]
                        unsure = changed and (crashed or any(e["end"] > sets[0]["due"] - self.skew for e in changed))
                        if any(m["what"] == "fire" for m in before) and not changed:
                            self.want("T3 a timer's effect is there once", crashed and len(sets) > 1, actor, story)
                        elif before:
                            self.want("T2 no timer fires early, or once cancelled", unsure and n["at"] + self.skew >= sets[0]["due"] if sets else crashed, actor, story)
                        else:
                            self.want("T4 only a crash leaves a timer that is not remembered", crashed, actor, story)
                fired = [n["at"] for n in story if n["what"] == "fire"]
                excused = self.undone_settings(actor, name, len(sets), max(fired, default=0))
                self.want("T3 a timer's effect is there once", len(fired) <= len(sets) + excused, actor, story)
                self.want("T2 no timer fires early, or once cancelled", not sets or all(n["at"] + self.skew >= sets[0]["due"] for n in story[story.index(sets[0]):] if n["what"] == "fire"), actor, story)
                if due and actor in settled:
                    self.want("T1 a remembered timer fires", False, actor, story)
        self.figures["timers' lateness in s (p50, p99, most)"] = spread(delays)

    def commands(self):
        pasts, told = defaultdict(list), defaultdict(list)
        for e in self.kinds["command"]:
            text, whole = output(e).replace("\r\n", "\n"), e["status"] == 7
            rolled = "rolled back" in e["error"] or "data_loss" in e["error"] or "state_lost" in e["error"]
            lines = (text[text.find("<<<"):] if e["how"] == "pty" and "<<<" in text else "" if e["how"] == "pty" else text).split("\n")
            ran, body, right = lines[0].split()[1:] if len(lines) > 1 else None, lines[1:-1], True
            ended = body[-1:] == [">>>"]
            body = body[:-1] if ended else body
            if e["lines"]:
                last = "0"
                for i, line in enumerate(body):
                    link = line.split(" ")[2:3]
                    right, last = right and line == f"{i} {last} {''.join(link)} {'é' * e['pad']}", "".join(link)
            else:
                right = body == e["fed"].split("\n")[:len(body)]
            self.want(f"S1 no byte is lost or repeated ({e['client']})", right and (not whole or ended and lines[-1] == "" and len(body) == (e["lines"] or e["fed"].count("\n"))), e)
            excused = self.faults(e["sent"], e["end"], e["via"]) if self.gentle else self.faults(e["sent"] - 1, e["end"])
            self.want(f"S4 a move ends no command ({e['client']})", whole and not e["error"] or rolled or excused, e)
            if rolled:
                self.want("S3 no rollback is made up", e["after"] > 0 and not self.gentle, e)
            if whole and e["before"] != e["after"]:
                self.judged["(commands that ended well near a rollback)"] += 1
            # An answer that the router never got to send may have been the notice.
            if rolled or e["error"] and self.faults(e["sent"], e["end"], e["via"]):
                told[e["actor"]].append(e["sent"])
            if ran is not None:
                self.want(f"S2 no command runs twice ({e['client']})", len(set(ran)) == len(ran) and ran[-1] == e["name"], e, ran)
                for old in pasts[e["actor"]]:
                    if old["name"] not in ran:
                        notice = any(old["sent"] <= t < e["sent"] for t in told[e["actor"]]) if e["client"] == "sdk" else e["after"] > old["before"]
                        self.want(f"S3 a rollback is never hidden ({e['client']})", notice, old, e)
                pasts[e["actor"]] = [old for old in pasts[e["actor"]] if old["name"] in ran] + [e]
        self.figures["commands that ended well"] = dict(Counter(f"{e['client']} {e['how']}" for e in self.kinds["command"] if e["status"] == 7))
        self.figures["moves and pauses under them"] = sum(e["status"] == 200 for e in self.ops["move"])

    def timeouts(self):
        for e in self.kinds["timeout"]:
            if e["extended"]:
                self.want("E1 an extended timeout never kills", e["state"] == "running", e)
            elif e["how"] == "left":
                self.want("E2 a timeout does its work", e["state"] == {"kill": "gone", "pause": "paused"}[e["onTimeout"]], e)
            elif "NotFound" in e["error"]:
                self.want("E2 and not early", e["end"] + self.skew >= e["sent"] + 2, e)
        for e in self.kinds["key"]:
            if e["before"]:
                self.want("A5 a sandbox's access token ends with its key", not e["after"], e)

    def tokens(self):
        ends, lasted, streams = {t["id"]: t for t in self.kinds["token"]}, [0], [0]
        for e in self.ops["use"]:
            t, taken = ends[e["id"]], e["status"] in (200, 403, 404)
            if e["sent"] > t["ended"] + self.skew + (5 if t["via"] and t["via"] != e["via"] else 0):
                self.want("A2 an ended token is refused in time", not taken, e, t)
                if any(f["what"].startswith("cut") and f["start"] < t["earliest"] for f in self.faults(e["end"], e["end"], e["via"])) and t["via"] and e["status"]:
                    self.want("A3 by a router that is cut off too", not taken, e, t)
            elif e["end"] < t["earliest"] - self.skew:
                self.want("A1 a token allows what it says, and no more", e["status"] in (*RETRYABLE, 403 if e["actor"] == "someone-else" else 200), e, t)
            if taken and t["via"]:
                lasted.append(e["sent"] - t["ended"])
        for e in self.ops["token-stream"]:
            t = ends[e["id"]]
            if e.get("lines") and not self.faults(t["earliest"], e["end"], e["via"]):
                late = float(e["lines"][-1][1].split()[3]) - t["ended"]
                streams.append(late)
                self.want("A4 a stream ends with its token", late < 6.5 + self.stalled(t["ended"], e["end"]) and "failure" in e, e, t)
        self.figures["the longest that a revoked token was taken, and that a stream outlasted one, in s"] = round(max(lasted), 2), round(max(streams), 2)

    def incarnations(self):
        """A note that lasted, of a later epoch, shows when an incarnation had been replaced."""
        notes = {actor: self.own(actor) for actor in self.final}

        def said(rule, actor, epoch, at, e):
            if actor in notes:
                replaced = next((n["at"] for n in notes[actor] if n["epoch"] > epoch), at)
                self.want(rule, at <= replaced + self.skew, epoch, at, replaced, e)
        for rule, op in ("P3 one incarnation: another port's stream", "ticks"), ("P3 one incarnation: logs", "logs"):
            for e in self.ops[op]:
                heard = [w for w in (line.split() for _, line in e.get("lines", [])) if len(w) == 5 and w[0] == "note"]
                for _, actor, epoch, at, _ in heard:
                    said(rule, actor, int(epoch), float(at), e)
                if op == "logs" and heard:
                    self.want("L1 logs repeat no line, and hold no other's", len({w[4] for w in heard}) == len(heard) and all(w[1] == e["actor"] for w in heard), e)
                    kept = {n["id"]: n["n"] for n in notes.get(e["actor"], [])}
                    places = [kept[w[4]] for w in heard if w[4] in kept]
                    self.want("L2 logs skip no line that lasted", all(b == a + 1 for a, b in zip(places, places[1:])), e, [p for p in zip(places, places[1:]) if p[1] != p[0] + 1][:3])
        for actor, kept in notes.items():
            for n in kept:
                if n["what"] == "fire" and n["name"].startswith("ghost-"):
                    said("P3 one incarnation: timers", actor, int(n["name"].split("-")[1]), int(n["name"].split("-")[2]) / 1000, n)
        for e in self.ops["ghost"]:
            if e["status"] == 200:
                said("P3 one incarnation: another port's answer", e["actor"], e["body"]["epoch"], e["body"]["at"] + float(e["path"].split("=")[-1]), e)
            elif e["status"] != 503 and e["actor"] in notes and not any(n["what"] == "cancel" and n["name"] == e["name"] for n in notes[e["actor"]]):
                self.judged["(changes of timers that a fence undid)"] += 1

    def stalled(self, start, end):
        return sum(max(0, min(end, s["end"]) - max(start, s["start"])) for s in self.kinds["stall"])

    def errors(self):
        for e in self.kinds["http"]:
            struck, code = self.faults(e["sent"], e["end"], e["via"]), e["h"].get("error")
            if not struck and e["op"] != "leave":
                self.want("P5 a sound router drops no request", e["status"] or "lines" in e or e["op"] in ("logs", "ticks", "token-stream") and e["failure"] == "TimeoutError" and not e["h"], e)
                if e["status"] == 503 and e["op"] in ("call", "set", "unset", "fork", "shared", "born", "ticks", "use") and not (e["op"] == "fork" and "sav" in e["body"]["detail"]):
                    self.want("P5 a refusal is on time (LATE, not wrong)", e["end"] - e["wrote"] < e["wait"] + 1 + self.stalled(e["wrote"], e["end"]), e, f"load {self.load(e['end'])}")
            if e["status"] == 404 and e["op"] not in ("unmade", "delete", "delete-template", "race"):
                self.want("K5 nothing that exists is not found", "node=" in e["path"] and self.faults(e["sent"] - 1, e["end"]), e)
            if self.gentle:
                self.want("D1 drains and restarts roll nothing back", not e["h"].get("rollbacks") and not (e["op"] == "get" and e["status"] == 200 and e["body"]["rollbacks"]), e)
                if e["op"] not in ("use", "unmade", "token-stream", "move", "resume", "leave", "race", "delete"):
                    repeat = code == "already_ran" and any(o["key"] == e["key"] and o["status"] == 504 for o in self.calls[e["actor"]])
                    self.want("D2 and fail only retryably", 200 <= e["status"] < 300 or e["status"] in (429, 503, 504) or repeat or e.get("failure") == "ConnectionRefusedError", e)
                if e["op"] == "ticks" and e["status"] == 200:
                    self.want("D2 and let a short stream end", "failure" not in e or e["failure"] == "TimeoutError" or e["end"] > e["sent"] + 10 or self.moved(e), e)
        for d in self.kinds["drained"]:
            ran = [e for e in self.kinds["http"] if e["h"].get("node") == d["node"] and "seq" in e["h"] and "replayed" not in e["h"] and d["start"] < e["sent"] and e["end"] < d["end"]]
            self.want("D3 a drained node runs nothing, and says so", (d["status"], d["state"], d["readyz"], ran) == (0, "drained", 503, []), d, *ran[:1])

    def moved(self, e):
        return any(m["actor"] == e["actor"] and m["sent"] < e["end"] and e["sent"] < m["end"] for m in self.ops["resume"])

    def load(self, at):
        return min(self.kinds["stall"], key=lambda s: abs(s["end"] - at), default={}).get("load")

    def run(self):
        for e in self.kinds["claim"]:
            self.want("X1 " + e["what"], e["ok"], e.get("seen"))
        self.want("R1 the clients ran to the end", self.kinds["finished"] and not self.kinds["broken"], *[e["trace"][-700:] for e in self.kinds["broken"]])
        floors = {"K1": 500, "K2": 100, "K5 memory": 40, "T1": 40, "S1 no byte is lost or repeated (exec)": 20, "S1 no byte is lost or repeated (sdk)": 20, "E1": 20, "E2 a": 10,
                  "A2": 100, "A5": 3, "P3 one incarnation: logs": 500, "P3 one incarnation: another port's stream": 500, "P3 one incarnation: timers": 5}
        floors.update({"D3": 4} if self.gentle else {"A3": 1, "S3 a rollback is never hidden (sdk)": 1, "(changes of timers": 2})
        for rule, floor in floors.items():
            count = sum(n for r, n in self.judged.items() if r.startswith(rule))
            self.want("R2 the run was strong enough", count >= floor, rule, count, floor)
        self.figures["the recorder's longest stall in s"] = round(max((s["end"] - s["start"] for s in self.kinds["stall"]), default=0), 2)


def each(ranges):
    return [ranges] if isinstance(ranges, dict) else ranges or []


def spread(values):
    return [round(sorted(values)[int(p * (len(values) - 1))], 2) for p in (0.5, 0.99, 1)] if values else None


def read(folder):
    return [json.loads(line) for name in ("record", "faults") if os.path.exists(path := f"{folder}/{name}.jsonl") for line in open(path)]


if __name__ == "__main__":
    events = read(sys.argv[1])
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
    planted, missed = plant.all(Judge, j, events)
    print(f"{len(j.kinds['http'])} calls, {len(j.kinds['command'])} commands, {len(j.kinds['fault'])} faults, "
          f"{sum(s['actor']['rollbacks'] for s in j.status.values())} rollbacks of audited actors: {len(j.wrong)} violations. Of {planted} planted ones it missed {missed or 'none'}")
    sys.exit(bool(j.wrong or missed))
