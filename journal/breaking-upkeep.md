# Trying to break retirements, checks and timers

2027-01-08. Status: a record.

A model that had not written them tried `ready --machine`, shared checks, retirements, and timers that fire together, as a user would. The cluster had five nodes, on one swamped machine.
It found no lost data and no wrong answer. One command could stop all saves, and now waits instead.

    journal/breaking-upkeep/timers.py DIR none pause move stop3500 kill     # with python3, on a template "guest" of guest.py

| what we tried | what happened |
|---|---|
| 59 timers of one actor fell due together. One call cancelled a later timer, and another moved one. Meanwhile we paused the actor, moved it, or stopped its node for 1.5, 3.5 or 7 s | Each of the others was called once, and those two were not |
| We killed the node during such a batch | The guest remembered its cancellation, and still got that timer's call. docs/api.md allows that after a crash |
| One timer of the batch crashed the guest each time | The others were each remembered once, after 4 s and two rollbacks |
| `ready --machine`, with one server dead, then a member frozen, then a second machine dead | It refused where it should. We killed a machine that it had passed, and saves went on |
| Two shared checks of 909 actors at once, and a `--cancel` a second later | Both passed, with the right count |
| A server stayed dead | It was abandoned after 10 minutes, and relieved 18 s later. We deleted actors and started it, and it was readmitted. With another server then killed, each actor that we woke was whole |
| With one of five servers dead, we began to retire two others | **Both were accepted, and nothing was saved until we cancelled.** |

The registry refuses to leave fewer than three servers, but counts the dead ones. The command now does not mark a server while that is one of the last three that answer.
It waits, and does not refuse, because a script may retire old servers while the new ones are still starting. Two commands at the same moment can still both pass that look.

## Not shown

- The load was over two for each processor, so no silent node was given up early. Our stalls show only that the ordinary lease still works.
- We did not wait three days for a removal, and used no zones.
- We only read this: a `store check` that was interrupted leaves its results for a day, and the next one uses them. It says so, but would pass an actor that was damaged in between.
