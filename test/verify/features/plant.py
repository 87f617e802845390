"""Spoils a real record in one way at a time. The judge must object to each, under the right rule."""
import base64, gc, pickle, zlib


def first(things, test=lambda _: True):
    return next(t for t in things if test(t))


def rewrite(j, client, how, change):
    e = first(j.kinds["command"], lambda e: (e["client"], e["how"], e["status"]) == (client, how, 7))
    e["out"] = base64.b64encode(zlib.compress(change(zlib.decompress(base64.b64decode(e["out"])), e)))


def a_fork(j):
    """Returns a fork's answer, and every dump of its copy."""
    f = first(j.ops["fork"], lambda e: e["status"] == 201 and len(e["body"].get("ids", [])) == 1 and e["made"][0] in j.final and e["h"]["rollbacks"] == 0 and
              j.calls[e["actor"]][0]["status"] == 200 and j.calls[e["actor"]][0]["op"] == "shared" and j.calls[e["actor"]][-1]["sent"] > e["end"])
    return f, [e["body"] for e in j.calls[f["made"][0]] if e["op"] in ("born", "audit") and e["status"] == 200]


def fork_lacks_a_write(j):
    f, dumps = a_fork(j)
    key = j.calls[f["actor"]][0]["key"]
    for d in dumps:
        d["notes"] = [n for n in d["notes"] if n.get("key") != key or n["actor"] != f["actor"]]


def fork_has_a_later_write(j):
    f, dumps = a_fork(j)
    e = first(j.calls[f["actor"]], lambda e: e["sent"] > f["end"])
    for d in dumps:
        d["notes"].append(dict(what="request", actor=f["actor"], key=e["key"], attempt=e["attempt"]))


def a_firing(j):
    """Returns an actor's notes, and the firing of a timer that was set once and never changed."""
    notes = j.final[first(j.final, lambda a: a.startswith("t-"))]["notes"]
    return notes, first(notes, lambda n: n.get("wanted") and sum(m.get("name") == n["name"] for m in notes) == 2)


def fires_twice(j):
    notes, n = a_firing(j)
    notes.append(dict(n))


def undo_a_setting(j):
    """Adds a second setting of a timer, which a rollback undid, and the one extra call that it excuses. Returns the notes and that call."""
    notes, n = a_firing(j)
    actor = n["actor"]
    setting = first(j.calls[actor], lambda e: e.get("name") == n["name"])
    undone = first(j.calls[actor], lambda e: e.get("name") not in (None, n["name"]))
    undone.update(name=n["name"], op="unset", path=f"/set?name={n['name']}&in=7", key="undone", status=502, sent=setting["sent"])
    j.status[actor]["actor"]["rollbacks"] += 1
    notes.append(dict(n, wanted=False, at=max(n["at"], setting["sent"] + 7.5)))
    return notes, notes[-1]


def fires_twice_for_an_undone_setting(j):
    notes, extra = undo_a_setting(j)
    notes.append(dict(extra))


def fires_twice_before_an_undone_setting_is_due(j):
    _, extra = undo_a_setting(j)
    undone = first(j.calls[extra["actor"]], lambda e: e.get("key") == "undone")
    undone["sent"] = extra["at"] - 1


def never_fires(j):
    notes, n = a_firing(j)
    notes.remove(n)


def fires_early(j):
    notes, n = a_firing(j)
    n["at"] = first(notes, lambda m: m.get("name") == n["name"])["due"] - j.skew - 0.01


def hidden_rollback(j):
    runs = [e for e in j.kinds["command"] if e["client"] == "sdk"]
    for e in runs:
        e["error"] = ""
    e = [e for e in runs if e["status"] == 7][-1]
    e["out"] = base64.b64encode(zlib.compress(f"<<< {e['name']}\n".encode()))


def old_token_works(j):
    t = first(j.kinds["token"], lambda t: t["via"])
    first(j.ops["use"], lambda e: e["id"] == t["id"] and e["sent"] > t["ended"] + 5.5)["status"] = 200


def late_word(j, op):
    e = first(j.ops[op], lambda e: e.get("lines") and e["actor"] in j.final)
    e["lines"].append([0, f"note {e['actor']} 1 {j.own(e['actor'])[-1]['at']} ghost"])


def late_timer(j):
    notes = j.final[first(j.final, lambda a: a.startswith("b-"))]["notes"]
    notes.append(dict(notes[-1], what="fire", name=f"ghost-1-{int(notes[-1]['at'] * 1000)}"))


def answered(j, op):
    return first(j.ops[op], lambda e: e["status"] == 200 and e["actor"] in j.final and not j.faults(e["sent"], e["end"]) and ("seq" not in e["h"] or not j.lost(e)))


def logs(j):
    return first(j.ops["logs"], lambda e: len(e.get("lines", [])) > 9)["lines"]


PLANTS = [
    ("K1", fork_lacks_a_write), ("K2", fork_has_a_later_write),
    ("K5", lambda j: answered(j, "audit")["body"].update(intact=False)),
    ("K6", lambda j: first(j.ops["shared"], lambda e: e["status"] == 200)["h"].update(replayed="true")),
    ("K6", lambda j: answered(j, "timers")["body"].update(timers=[{}])),
    ("T1", never_fires), ("T2", fires_early), ("T3", fires_twice), ("T3", fires_twice_for_an_undone_setting),
    ("T3", fires_twice_before_an_undone_setting_is_due),
    ("S1", lambda j: rewrite(j, "exec", "large", lambda b, _: b[:1 << 20] + b[(1 << 20) + 1:])),
    ("S1", lambda j: rewrite(j, "sdk", "pty", lambda b, _: b[:-500] + b[-501:])),
    ("S1", lambda j: rewrite(j, "sdk", "stdin", lambda b, e: b.replace(e["fed"].encode()[-14:], b""))),
    ("S2", lambda j: rewrite(j, "sdk", "plain", lambda b, e: b.replace(b"<<<", b"<<< " + e["name"].encode()))),
    ("S3", hidden_rollback),
    ("E1", lambda j: first(j.kinds["timeout"], lambda e: e["extended"]).update(state="gone")),
    ("A2", old_token_works),
    ("P3 one incarnation: logs", lambda j: late_word(j, "logs")), ("P3 one incarnation: another", lambda j: late_word(j, "ticks")), ("P3 one incarnation: timers", late_timer),
    ("L1", lambda j: logs(j).append(logs(j)[0])), ("L2", lambda j: logs(j).pop(1)),
    ("P1", lambda j: answered(j, "call").update(key="never ran")),
    ("P5", lambda j: answered(j, "call").update(status=0, failure="ConnectionResetError")),
]
GENTLE = [("D1", lambda j: answered(j, "call")["h"].update(rollbacks=1)), ("D2", lambda j: answered(j, "call").update(status=502))]
CHECKS = dict(requests=("K5", "P1"), forks="K", timers="T", commands="S", timeouts="E", tokens="A", incarnations=("P3", "L"), errors=("P5", "D"))


def all(Judge, real, events):
    gc.disable()  # It would take most of the time.
    plants, missed, saved = PLANTS + GENTLE * real.gentle, [], pickle.dumps(events)
    count = lambda j, rule: sum(r.startswith(rule) for r, _ in j.wrong)
    for rule, spoil in plants:
        copy, only = pickle.loads(saved), [first(CHECKS, lambda check: rule.startswith(CHECKS[check]))]
        try:
            spoil(Judge(copy, only=[]))
            if count(Judge(copy, only), rule) <= count(Judge(events, only), rule):
                missed.append(rule)
        except (StopIteration, KeyError):
            missed.append(rule + " (nothing to spoil)")
    return len(plants), missed
