# What an idle agent costs

2027-01-10. Status: in use.

An idle coding agent in an E2B sandbox always has a near timer, so it never slept, took six turns a second, and was saved every 10 s.
A sandbox that shows no sign of work is now in a lull. It is saved once in ten minutes, and after a minute its timers get one turn a second.
An idle Claude Code now stores a tenth as much, and its guest takes half the processor time. It misses the target of 100 MB a day, because it does real work every five minutes.

    torpor bench idle --short --sandboxes 100
    make test TESTS=./test/idle

## The floor

A guest that does nothing needs no save. One turn a second costs one stop, one continue, and whatever the guest's timers do.
The targets were 0.005 of a core and 100 MB a day for an agent, 0.002 of a core for a program that polls, and under 100 ms more for the next prompt.

## Real agents

Claude Code 2.1.361 and Codex 0.183 each ran on a terminal, had three turns with the scripted model of `test/idle`, and were left alone. Each row is one run, from the 60th second on, on three cores that other tests shared.

| | seconds | guest, cores | turns a second | saves | stored a day |
|---|---|---|---|---|---|
| Claude Code, before | 140 | 0.0111 | 6.1 | 14 | 5.9 GB |
| with rarer saves alone | 180 | 0.0112 | 6.4 | 3 | 1.3 GB |
| **with keepalives left out, and so with batches** | 600 | **0.0052** | 2.0 | 4 | **620 MB** |
| in the batched minutes of that run | | 0.0025 to 0.0054 | 1.0 | 0 | 0 |
| Codex, with rarer saves alone | 120 | 0.0037 | 0.6 | 6 | 2.7 GB |

The node took 0.045 to 0.048 of a core in the batched minutes in which the cores were quiet. That is what it takes with no actor.
The first prompt after the long lull took 486 ms, with 200 of the test's own. It took 573 before, and 456 with no idle time.

- **Claude Code changes no file for minutes.** It has a spell of work at five minutes and at ten. Each costs one or two saves, and a minute without batches. One save of 3.1 MB is 72% of the run's bytes.
- **Codex writes to its SQLite log once a minute,** so it never has a quiet minute. It polls little, so it needs no batches. It was saved twice for each such write, and the second save only cleared the record's mark.
  A cut now keeps that mark only if the last work was within 2 s. We did not measure Codex after that.

## Programs that poll

Each looks for a file ten times a second. These are single runs of `torpor bench idle` on one node and three cores. Before, 200 took 3.9 cores on another machine.

| sandboxes | cores, for the whole cluster | turns a second, each | saves a minute, each | the next request, p50 and worst, ms |
|---|---|---|---|---|
| 60 | 0.23 | 1.0 | 0 | 6.5, 86 |
| 100 | 0.32 | 1.0 | 0 | 3.4, 10 |
| 200, in two runs | 2.15; 2.06 | 5.7; 5.9 | 1.0; 2.1 | 28, 354; 21, 257 |

An empty node takes 0.047, so each of the 100 costs 0.0027 of a core, and the target is 0.002. The sentry has two fifths of that. The benchmark's own figure for each was far too low,
because it then measured the empty cluster in its first 10 s, and got 0.21 to 0.31. It now lets that settle first.

**With 200 the lulls hardly begin.** This machine's `pid_max` of 32,768 lets a node keep 128 such sandboxes awake. The others give way, and each is woken after 30 s and pushes another out.
That wake is a new incarnation, so it begins with a minute of exact timers. Worse, the one that it pushes out is now one in a lull, which was the cheapest to keep.
Two things would mend it, and neither is built: to carry a lull through such a sleep, and to count a guest's real threads in place of 128.

## The design

**The checkpoint is put off by one interval at a time.** When it falls due, and nothing has happened since the last cut, it is due again one interval later. So work that ends a lull is saved exactly as soon as before, and no other code has to know of lulls.
To put it off by ten minutes and pull it back at the first sign of work would need a hook at each sign. To leave it overdue would put a cut in front of the next prompt.

**Processor time is a leaky bucket:** 200 ms deep, and drained at 3% of a core. The old rule was 200 ms since the cut, which any poller passes within ten minutes. A mean over a window would depend on when it is sampled.

**Batches are the node's doing.** A stopped guest's timers already fire in its sentry, and only ask for a turn. The node lets that request wait until a second after the last turn began. So it needs no patch, and works on old sandbox builds.

**No rollback that matters has become silent.** A change to a file, output, traffic and long computing each mark the record, as before. What can be lost with no count is now up to ten minutes of light work in memory, which is F3.

## Wrong guesses

- **That any packet to the guest is a sign of work.** The first version never batched Claude Code, and saved it once a minute. Its pool keeps two connections to the model, with a TCP keepalive every 60 s, and the node's answers to those counted as input.
  The link now tells traffic from bare acknowledgements.
- **That a lull holds nothing worth saving.** It holds the guest's monotonic clock. A sandbox that was restored from a cut nine minutes old would have had `sleep 600` end nine minutes late, in silence.
  A head now says that it was cut while awake, and its restore counts the time since. To set the sentry's own flag before the cut would also have moved the clocks of forks, and of the next paused sleep.
- **That the screen shows when a turn has ended.** Claude Code draws only the cells that change, so a word can arrive in pieces. The test asks the model.

## Not built

A sandbox in a lull gives way before others when RAM is short, and is then lowered like any sleeper. It is not compressed with its timers still served. Each lowering needs a save, and we have not measured how much of a heap the timers would bring back.

## What stands in the way

An agent's own periodic work. At 0.2 to 3 MB a save, 100 MB a day allows one save in ten minutes at the very most, and both agents give a real reason for more. To skip those saves would lose a changed file or a closed connection, so we did not.
