#!/usr/bin/env python3
"""XRB-2. A rescue, a reboot, a rebase and a rewind are made before an upgrade is finished, and repeated with their keys after it. Each repeat must do nothing, and get 200.

The control begins on this release."""
from rig import CONTROL, FORMAT_10, TORPOR, Cluster, main, need, say


def test():
    c = Cluster(TORPOR if CONTROL else FORMAT_10 + "/torpor")
    c.deploy()
    c.roll()
    c.template()
    c.template(name="u")
    c.create("a", "append('/data/x', 1)")
    c.must("POST", "a/snapshot", {"name": "s"})
    calls = {"rescue": ("reboot?rescue=true", None), "reboot": ("reboot", None), "rebase": ("reboot", {"template": "u", "keep": ["/data"]}),
             "rewind": ("rewind", {"snapshot": "s"})}

    def send():
        answers = {key: c.call("POST", "/v1/actors/a/" + path, body, Idempotency_Key=key, Torpor_Wait="5s") for key, (path, body) in calls.items()}
        say(answers)
        return {key: a.status for key, a in answers.items() if a.status != 200}

    need(not send(), "a first call failed")
    if not CONTROL:
        c.finish()
    wrong, rollbacks = send(), c.show("a")["rollbacks"]
    return not wrong and rollbacks == 4, f"the repeats that were refused: {wrong}, and {rollbacks} rollbacks after 4 calls"


main(test)
