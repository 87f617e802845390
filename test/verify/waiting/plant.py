"""Spoils a real record in one way at a time. The judge must object to each, under the right rule."""
import gc, json, pickle


def answered(j, op):
    return [e for e in j.ops[op] if e["status"] == 200 and not e["h"].get("replayed")]


def too_many_run_at_once(j):
    builds = {e["actor"]: e for e in answered(j, "build")}
    for e in list(builds.values())[:j.settings["workers"] + 1]:
        e["h"]["node"], e["body"]["stretches"] = "node-1", [(1, 2)]


def sleeps_in_a_call(j):
    for gets in j.gets.values():
        for e in gets:
            e["body"]["state"] = e["body"]["state"].replace("waiting", "asleep")


def clock_stands_still(j):
    for notes in j.final.values():
        for n in notes:
            n["monotonic"] = [1, 1]


def saved_again_and_again(j):
    for gets in j.gets.values():
        for e in gets:
            e["body"]["checkpoint"] = int(e["sent"] / 3)


def saved_before_its_response(j):
    for e in answered(j, "blocking"):
        for get in j.gets_between(e["actor"], e["sent"], e["end"]):
            get["body"]["checkpoint"] = e["h"]["epoch"]


def lost_request_lives_on(j):
    answered(j, "status")[0]["body"]["lost"] = [dict(first_seq=1, last_seq=1000)]


def calm_turn(j):
    return next(t for t in j.kinds["turn"] if t["after"]["status"] == 200 and not j.disturbed(t["started"]["sent"], t["end"])
                and t["after"]["h"]["rollbacks"] == t["started"]["h"]["rollbacks"])


def call_is_repeated(j):
    turn = calm_turn(j)["order"]["turn"]
    first = next(call for call in j.kinds["call"] if call["note"]["turn"] == turn)
    second = j.kinds["call"][-1]
    second["seen"] = first["seen"] + 0.5
    second["note"].update(turn=turn, call=first["note"]["call"])


def call_is_repeated_often_after_a_rollback(j):
    t = calm_turn(j)
    j.answers[t["actor"]][-1]["h"]["rollbacks"] += 1
    first = next(call for call in j.kinds["call"] if call["note"]["turn"] == t["order"]["turn"])
    for call in j.kinds["call"][-30:]:
        call["seen"] = j.answers[t["actor"]][-1]["end"] + 1
        call["note"].update(turn=t["order"]["turn"], call=first["note"]["call"])


def call_is_forgotten(j):
    t = calm_turn(j)
    for e in j.answers[t["actor"]]:
        if e["body"]:
            e["body"]["asks"] = []


def word_is_skipped(j):
    notes = next(notes for notes in j.final.values() if sum(n["what"] == "word" for n in notes) > 20)
    notes.remove(next(n for n in notes if n["what"] == "word"))


def hears_on(j, audits):
    """Gives the guests all of the words that were sent on their connections, and has the server send one more."""
    for audit in audits:
        notes = audit["body"]["notes"]
        for ask in {n["ask"] for n in notes if n["what"] == "word"} & j.words.keys():
            j.words[ask].append((j.words[ask][0][0] + 1000, "late" + ask))
            notes.append(dict(what="word", ask=ask, word="late" + ask, id="planted"))


def late_note(j):
    """Returns an actor, and a note that left its chain at the start but was made after the end."""
    actor = next(a for a in j.final if not a.startswith("forker"))
    return actor, dict(id="ghost", actor=actor, n=0, made=j.final[actor][-1]["made"] + 1, ancestors=[(1, "ghost")])


def old_guest_calls(j):
    j.kinds["call"][0]["note"] = late_note(j)[1]


def old_guest_uploads(j):
    j.kinds["upload"][0]["note"] = late_note(j)[1]


def old_guest_streams(j):
    actor, n = late_note(j)
    answered(j, "talk")[0].update(actor=actor, lines=[(0, json.dumps(n))])


def sandbox_stops(j):
    notes = j.final[answered(j, "tick")[0]["actor"]]
    notes[:] = [n for n in notes if n["what"] != "tick"]


def last_call(j, port):
    return [call for call in j.kinds["call"] if call["port"] == port][-1]


# Each plant names the rule that must object, the check that has that rule, and what to spoil.
EVERYWHERE = [
    ("W3", "states", sleeps_in_a_call),
    ("W4", "clocks", clock_stands_still),
    ("W6 no part", "saves", lost_request_lives_on),
    ("W7", "turns", lambda j: calm_turn(j).update(ended=False)),
    ("W8 no call", "turns", call_is_repeated),
    ("W8 no call", "turns", call_is_repeated_often_after_a_rollback),
    ("W9", "rollbacks", call_is_forgotten),
    ("W10 a guest", "connections", word_is_skipped),
    ("P3 one incarnation: a call", "incarnations", old_guest_calls),
    ("Y1", "secrets", lambda j: last_call(j, "tls").update(key=j.kinds["secret"][-1]["value"])),
    ("Y2", "secrets", lambda j: last_call(j, "secret").update(key=j.kinds["secret"][0]["value"])),
    ("Y2", "secrets", lambda j: last_call(j, "secret").update(key="placeholder")),
    ("Y3", "secrets", lambda j: j.audits[0]["body"]["keys"].append(j.kinds["secret"][0]["value"])),
    ("Y4 no call", "secrets", lambda j: j.ops["secrets"][0].update(body=j.kinds["secret"][0]["value"])),
    ("Y4 no file", "secrets", lambda j: j.kinds["disks"][0].update(found=["log"])),
]
IN_A_CROWD = [
    ("W1 ", "workers", too_many_run_at_once),
    ("W6 no cut", "saves", saved_before_its_response),
    ("W11 no connection outlives", "connections", lambda j: hears_on(j, answered(j, "audit"))),
    ("W11 no connection lives", "connections", lambda j: hears_on(j, answered(j, "audit-copy"))),
    ("P3 one incarnation: an upload", "incarnations", old_guest_uploads),
    ("P3 one incarnation: a stream", "incarnations", old_guest_streams),
    ("W16", "sandboxes", sandbox_stops),
    ("W12 an upload", "incarnations", lambda j: j.kinds["upload"][5]["note"].update(n=-1)),
    ("W12 a stream", "incarnations", lambda j: answered(j, "talk")[0]["lines"].pop(0)),
]
PLANTS = {
    "tight": EVERYWHERE,
    "gentle": EVERYWHERE + IN_A_CROWD + [
        ("W5", "saves", saved_again_and_again),
        ("W8 moves", "turns", lambda j: j.answers["agent-0"][-1]["h"].update(rollbacks=1)),
    ],
    "harsh": EVERYWHERE + IN_A_CROWD + [
        ("W13", "leases", lambda j: j.kinds["lease"][0].update(end=j.kinds["lease"][0]["start"] + j.settings["lease"])),
        ("W14", "leases", lambda j: j.kinds["blink"][0].update(listed=False)),
    ],
}


def try_all(Judge, mode, events):
    """Returns the number of plants, and the rules that missed theirs."""
    def objections(events, check, rule):
        return sum(r.startswith(rule) for r, _ in Judge(events, [check]).wrong)

    gc.disable()  # It would take most of the time.
    missed, saved = [], pickle.dumps(events)
    for rule, check, spoil in PLANTS[mode]:
        copy = pickle.loads(saved)
        try:
            spoil(Judge(copy, []))
            if objections(copy, check, rule) <= objections(events, check, rule):
                missed.append(rule)
        except (StopIteration, IndexError):
            missed.append(rule + " (nothing to spoil)")
    return len(PLANTS[mode]), missed
