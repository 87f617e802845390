"""An empty filter is refused, so that a script with an unset variable does not list, and then delete, every actor.

--control gives each of the other filters empty, in place of the prefix.
"""

from rigs.deployed import Cluster
from rigs.script import CONTROL, main, say


def test():
    c = Cluster()
    c.alone()
    c.template()
    for name in "acme-alice", "other-bob":
        c.must("PUT", name, {"template": "t"})
    passed = []
    for parameter, flag in (
        [("labels", "--label"), ("template", "--template"), ("state", "--state"), ("unused_for", "--unused-for")]
        if CONTROL
        else [("prefix", "--prefix")]
    ):
        answer, done = c.call("GET", f"/v1/actors?{parameter}="), c.torpor("actor", "list", flag, "", check=False)
        say(parameter, answer.status, answer.json.get("detail"), flag, done.returncode, done.stderr.strip())
        passed += [f"?{parameter}="] * (len(answer.json.get("actors", ())) == 2) + [f"{flag} ''"] * ("other-bob" in done.stdout)
    return not passed, f"these empty filters list every actor: {passed}"


main(test)
