"""Ways to spoil a record. Each takes a Judge that has not judged yet, and the rule that it is listed under must then object."""
PLANTS = []


def plant(rule):
    def register(spoil):
        PLANTS.append((rule, spoil))
        return spoil
    return register


def answers(j):
    return [e for e in j.ops["call"] if e["status"] == 200 and "replayed" not in e["h"] and e["actor"] in j.logs]


def lasting(j):
    kept = {entry["attempt"] for log in j.logs.values() for entry in log}
    return [e for e in answers(j) if e["attempt"] in kept]


def succeeded(j, op):
    return [e for e in j.ops[op] if 200 <= e["status"] < 300]


def neighbours(j):
    """Yields each two answers that lasted, of which the second was the next request of the same actor."""
    by_place = {(e["actor"], e["body"]["n"]): e for e in lasting(j)}
    for (actor, n), a in by_place.items():
        if (actor, n + 1) in by_place:
            yield a, by_place[actor, n + 1]


def calm_neighbours(j):
    return next((a, b) for a, b in neighbours(j) if a["h"]["rollbacks"] == b["h"]["rollbacks"] and a["end"] < b["sent"])


def lose(j, e):
    j.logs[e["actor"]] = [entry for entry in j.logs[e["actor"]] if entry["attempt"] != e["attempt"]]


def answer_before(j, op, rise):
    """Returns an answer that came before a pause or a reboot, with a count of rollbacks lower by `rise`."""
    all_answers = lasting(j)
    for call in succeeded(j, op):
        for e in all_answers:
            if e["actor"] == call["actor"] and e["end"] < call["sent"] and e["h"]["rollbacks"] + rise == call["h"]["rollbacks"]:
                return e, call


@plant("P1 durable")
def lose_a_durable_request(j):
    lose(j, next(e for e in lasting(j) if e["asked"]["Torpor-Durable"] == "true"))


@plant("P1 silent")
def roll_back_silently(j):
    a, b = calm_neighbours(j)
    b["body"]["n"] = a["body"]["n"]


@plant("P1 list")
def list_a_request_that_lasted(j):
    e = lasting(j)[0]
    j.finals[e["actor"]]["lost"].append({"first_seq": e["h"]["seq"], "last_seq": e["h"]["seq"]})


@plant("P1 headers")
def use_an_old_epoch(j):
    a, b = calm_neighbours(j)
    b["h"]["epoch"] = a["h"]["epoch"] - 1


@plant("P2")
def lose_a_request_before_a_pause(j):
    lose(j, answer_before(j, "pause", 0)[0])


@plant("P3")
def answer_from_another_history(j):
    lasting(j)[0]["body"]["digest"] = "other"


@plant("P4 order")
def use_a_seq_again(j):
    a, b = calm_neighbours(j)
    b["h"]["seq"] = b["body"]["seq"] = a["h"]["seq"]


@plant("P4 once")
def run_an_id_twice(j):
    a, b = calm_neighbours(j)
    b["key"] = a["key"]


@plant("P4 repeat")
def call_a_lasting_request_rolled_back(j):
    keys = {e["key"] for e in lasting(j)}
    repeat = next(e for e in j.ops["call"] if "replayed" in e["h"] and e["key"] in keys)
    repeat.update(status=410, h={})


@plant("P5 refused")
def run_a_refused_request(j):
    lasting(j)[0]["status"] = 503


@plant("P5 late")
def refuse_late(j):
    e = lasting(j)[0]
    e.update(status=503, wrote=e["end"] - e["wait"] - 1.2 - j.stalled(e))


@plant("P5 late")
def excuse_a_late_refusal_with_a_false_delivery(j):
    """Adds a late 504 under a fault, which says that the request was delivered. Its retry then runs."""
    retry = lasting(j)[0]
    end = retry["sent"] - 0.1
    sent = end - retry["wait"] - 60
    body = {"detail": "the request was delivered, but its answer was lost"}
    refusal = dict(retry, attempt="planted", status=504, h={}, body=body, sent=sent, wrote=sent, end=end, asked={"Torpor-Durable": "false"})
    j.calls.append(refusal)
    j.faults.append(dict(what="planted", routers=[], crashes=True, start=sent, end=end))


@plant("P5 dropped")
def drop_a_request(j):
    lasting(j)[0]["status"] = 0


def break_off(j):
    """Breaks off the body of an answer while its node is cut off, which P5 allows. Returns the call and the fault."""
    e = next(e for e in lasting(j) if not j.faults_in(e["sent"], e["end"]))
    e.update(status=0, began=200, failure="IncompleteRead")
    j.faults.append(dict(what="planted", names=[e["h"]["node"]], routers=[], crashes=True, start=e["sent"], end=e["end"]))
    return e, j.faults[-1]


@plant("P5 dropped")
def break_off_for_another_nodes_fault(j):
    break_off(j)[1]["names"] = ["another"]


@plant("P5 dropped")
def break_off_for_a_harmless_fault(j):
    break_off(j)[1]["crashes"] = False


@plant("P5 dropped")
def break_off_before_the_fault(j):
    e, fault = break_off(j)
    fault.update(start=e["end"] + 0.1, end=e["end"] + 0.2)


@plant("P5 dropped")
def drop_before_the_header(j):
    del break_off(j)[0]["began"]


@plant("P5 dropped")
def hang_in_a_body(j):
    break_off(j)[0]["failure"] = "TimeoutError"


@plant("P5 dropped")
def lose_a_durable_request_that_was_broken_off(j):
    e, _ = break_off(j)
    e["asked"]["Torpor-Durable"] = "true"
    lose(j, e)


def time_out(j, refusing):
    """Has the client of a durable request time out, under a fault that may be one in which the store refuses saves."""
    e = next(e for e in lasting(j) if e["asked"]["Torpor-Durable"] == "true" and not j.faults_in(e["sent"], e["end"]))
    e.update(status=0, failure="TimeoutError")
    fault = dict(what="planted", routers=[], crashes=False, start=e["sent"], end=e["end"])
    if refusing:
        fault["refusing"] = []
    j.faults.append(fault)
    return e


@plant("P5 dropped")
def time_out_while_the_store_is_well(j):
    time_out(j, refusing=False)


@plant("P5 dropped")
def time_out_on_a_full_store_after_a_late_delivery(j):
    e = time_out(j, refusing=True)
    e["wrote"] = e["body"]["wall"] - e["wait"] - 1.5


@plant("B1")
def reboot_silently(j):
    answer_before(j, "reboot", 1)[1]["h"]["rollbacks"] -= 1


@plant("B2")
def lose_files_in_a_reboot(j):
    lose(j, answer_before(j, "reboot", 1)[0])


@plant("B3")
def reboot_unasked(j):
    next(log for actor, log in j.logs.items() if actor.startswith("sleeper"))[-1]["boot"] = "other"


@plant("B4")
def roll_back_for_a_leak(j):
    calm = (b for a, b in neighbours(j) if "leak" in b["body"] and not any(f["crashes"] for f in j.faults_in(a["sent"], b["end"])))
    next(calm)["h"]["rollbacks"] += 100


@plant("M1")
def forget_a_patch(j):
    j.finals[succeeded(j, "patch")[0]["actor"]]["memory"] = 1


@plant("M2")
def spare_a_leak(j):
    next(e for e in answers(j) if "leak" in e["body"])["body"]["leak"]["status"] = 1


@plant("M3")
def ignore_a_limit(j):
    for e in answers(j):
        if e.get("limit"):
            e["limit"] = 160 + 448 - e["limit"]


@plant("M4")
def kill_silently(j):
    for e in j.ops["output"]:
        e["body"] = ""


@plant("N1")
def break_a_connection(j):
    next(e for e in answers(j) if "netns" in e["body"])["body"]["netns"] = False


@plant("I1")
def damage_memory(j):
    answers(j)[0]["body"]["damage"] = ["the ballast"]


@plant("F1")
def show_another_actors_write(j):
    first = answers(j)[0]
    first["body"]["mark"] = next(e["attempt"] for e in answers(j) if e["actor"] != first["actor"])


@plant("C1")
def stop_the_boot_clock(j):
    for e in j.kinds["slept"]:
        e["after"]["body"]["boottime"] = e["before"]["body"]["boottime"]


@plant("C1 monotonic")
def run_the_monotonic_clock(j):
    for e in j.kinds["slept"]:
        e["after"]["body"]["monotonic"] += 1.5


@plant("G1")
def rename_an_actor(j):
    succeeded(j, "list")[0]["body"]["actors"][0]["id"] = "found"


@plant("G2")
def lose_a_snapshot(j):
    j.ops["create"] = [e for e in j.ops["create"] if e["template"] != succeeded(j, "snapshot")[0]["copy"]]


@plant("G3")
def undo_a_deletion(j):
    succeeded(j, "list")[0]["body"]["actors"].append({"id": succeeded(j, "delete")[0]["actor"], "template": "guest"})


@plant("G4")
def undo_a_revocation(j):
    next(e for e in j.ops["use-token"] if e["status"] == 401)["status"] = 200


@plant("G5")
def rebuild_silently(j):
    for e in answers(j):
        e["h"]["rollbacks"] = 0


@plant("H1")
def deliver_when_overdue(j):
    a, b = next((a, b) for a, b in neighbours(j) if a["h"]["epoch"] == b["h"]["epoch"])
    b["sent"] = a["end"] + 3 * j.run["checkpoint_every"] + 0.1


@plant("H2")
def blame_the_workers(j):
    j.ops["overdue"][0].update(status=503, body={"detail": "no worker was free"})


def deliver_after_a_save(j):
    """Has the request to the overdue actor on a full store delivered after a save, which H2 allows.

    Returns that request, and the refusal that came before it.
    """
    e = [e for e in j.ops["overdue"] if e["cause"] == "full"][-1]
    calls = [o for o in j.ops["call"] if o["actor"] == e["actor"] and o["sent"] < e["sent"]]
    last = [o for o in calls if o["status"] == 200][-1]
    headers = dict(last["h"], checkpoint=last["h"]["epoch"], epoch=last["h"]["epoch"] + 1, seq=last["h"]["seq"] + 1)
    e.update(status=200, h=headers, body=dict(last["body"]))
    j.ops["head"].append(dict(after=e["attempt"], status=200, body={"checkpoint": last["h"]["epoch"]}))
    return e, calls[-1]


@plant("H2")
def report_a_save_that_the_registry_lacks(j):
    deliver_after_a_save(j)
    j.ops["head"][-1]["body"]["checkpoint"] -= 1


@plant("H2 tried")
def pause_no_overdue_actor(j):
    deliver_after_a_save(j)


@plant("H2")
def deliver_without_a_save(j):
    e, _ = deliver_after_a_save(j)
    e["h"]["checkpoint"] -= 1


@plant("H2")
def deliver_after_dropping_the_unsaved_work(j):
    e, _ = deliver_after_a_save(j)
    e["h"]["rollbacks"] += 1


@plant("H2")
def deliver_with_no_refusal_before(j):
    e, refusal = deliver_after_a_save(j)
    j.of_actor[e["actor"]] = [o for o in j.of_actor[e["actor"]] if not refusal["sent"] <= o["sent"] < e["sent"]]


@plant("H2")
def blame_the_workers_before_a_save(j):
    _, refusal = deliver_after_a_save(j)
    refusal["body"]["detail"] = "no worker was free"


@plant("H2")
def claim_a_save_while_servers_are_down(j):
    e, _ = deliver_after_a_save(j)
    e["cause"] = "store server"


@plant("H3")
def refuse_a_deletion(j):
    next(e for e in j.ops["delete"] if e.get("overdue"))["status"] = 503


@plant("H4")
def recover_slowly(j):
    j.ops["recovered"][-1]["mended"] -= 120


@plant("T6")
def end_a_timer(j):
    actor = j.kinds["quiet"][0]["timers"][0]
    j.logs[actor] = j.logs[actor][:1]
