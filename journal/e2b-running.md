# A running E2B sandbox makes progress

2027-01-05. Status: in use.

A sandbox ran only while a call or a handle was open, so `sleep 2; touch done` never ended, and the guest agent guessed from `/proc` whether a handle could sleep.
Now it waits without a worker, and sleeps only when the sentry says that its next timer is far off, or when RAM is short. A timer in the registry wakes it.
One with nothing to wait for costs what a sleeping actor does. One that ticks every second costs about 2.4% of a core. [docs/e2b.md](../docs/e2b.md#sleep) has the rules.

    make build base e2b-sdk && build/node test/e2b/running-bench.mjs cost --nodes 1

## The options

We weighed the first three on paper, and built only the last.

| option | why not |
|---|---|
| a hold until the sandbox's timeout | Every running sandbox keeps its sentry, its threads and its lease. Their number is then bounded by a node, and each counts a rollback when the node dies. |
| wake every running sandbox at a fixed rate | Nearly all have nothing to do, and each wake costs a restore and a checkpoint. Short timers are late all the same. |
| better guesses from `/proc` | They cannot see a timeout of `epoll_wait` or of a futex, which is where Node, Python and Go keep their timers. |
| **ask the sentry for the next timer, and keep that in the registry** | It needs a patch, and a write to the registry for each sleep that has work left. |

The one timer in the registry serves for everything: a far timer, a shortage of RAM, a drain, a restart, a crash, a fork and the end of a pause.
It is written before the first checkpoint that has work left is committed. While the actor is awake, it comes due every 30 s and finds a live holder.

An ordinary sleep holds the monotonic clock, so `sleep 3000` would never end, however often the guest was woken. The same patch lets that clock count one sleep.

A handle needs no guess either. The node ends its stream after the freeze, and says at which fence and request it did. The router watches the actor's record for a later one.
That is exact, because the guest makes no output unless it is woken. The guest agent's keepalives, which were a timer every 2 s, are no longer asked for.

## What one costs

Twenty sandboxes on one node, for 40 s. The figures are for one sandbox and one minute, less those of a cluster with one sleeping sandbox.
There were two runs, at loads of about 460 and 140.

| the sandbox runs | asleep, of 20 | CPU, ms | stored, KiB | saves | RAM, MiB |
|---|---|---|---|---|---|
| nothing | 20, 20 | 6, 28 | 0, 0 | 0, 0 | 21, 22 |
| `sleep 3000` | 19, 20 | 27, 62 | 0, 0 | 0, 0 | 22, 22 |
| `sleep 50` in a loop | 0, 0 | 215, 131 | 117, 50 | 3.0, 1.5 | 23, 23 |
| `sleep 1` in a loop | 0, 0 | 1404, 1484 | 331, 293 | 6.8, 6.0 | 30, 30 |

The RAM of one that is asleep is a cache, which the node drops when it needs to. Its CPU is near this method's noise: the idle cluster used 3 to 5 s a minute, and an earlier run gave -32 ms.
The last row starts a process each second, and we did not measure how much of its cost is that. We did not tune the minute within which a timer keeps a sandbox awake.

## More than fit

`running-bench.mjs crowd --nodes 1 --node-memory 1GiB` makes 80 sandboxes that tick every second, where about 16 fit. It then makes a new one each second. Times are in seconds.

| run | a new sandbox and its command: p50, max | each ticking one's longest gap: p50, max | rollbacks |
|---|---|---|---|
| load rising from 120 to over 400 | 0.16, 9.20 | 32.6, 54.2 | 0 |
| load 300 to 460 | 0.36, 3.58 | 31.8, 34.0 | 0 |
| load 140 | 0.30, 3.17 | 31.8, 43.4 | 0 |

No create failed. We did not find out what the one of 9.2 s waited for. The gaps above the slack are probably wakes that were put off, since a node makes only four at a time.
The bound on threads has only a unit test.

`running-bench.mjs restart --nodes 3` stopped and started a whole cluster in 3.9 s. With no request, ten sandboxes stood still for 5.5 s at the median, and 9.4 s at most.
A run at a load of 460 gave no figure: the registry did not answer a `kill` in time.

## Creation

`make bench-e2b E2B_BENCH='--only create --rounds 6 --rest 700'`, before and after in turn, at loads of 115 to 165. A create makes no more calls to the registry than it did.

| 20 at once, ms | p50 before | p50 after | p99 before | p99 after |
|---|---|---|---|---|
| create and a command | 454, 531, 527 | 909, 631, 365 | 750, 1237, 789 | 1993, 1074, 511 |
| create with `envs`, and a command | 1269, 870, 538 | 894, 460, 409 | 6498, 3757, 1429 | 2508, 742, 624 |
| create and a command, in three more pairs of 8 rounds | 278, 419, 309 | 368, 425, 339 | 452, 690, 400 | 585, 661, 603 |
| create with `envs`, and a command, in those pairs | 458, 392, 349 | 397, 511, 365 | 895, 625, 493 | 895, 797, 552 |

The new code had the higher median in five of six pairs without `envs`, and in two of six with them. The noise is as large as the differences,
so a loss of about a tenth is neither shown nor ruled out. This needs a quiet machine.

## What we got wrong

- **An idle Go program is not still.** Its monitor thread wakes every minute. Only the runtime's own variable stops that, and the linker refuses a reference to it from assembly too. So `make agent` passes `-checklinkname=0`.
- **A timer that Go has stopped can live on.** One sandbox in twelve had a wake timer for the timeout of a command that had long ended. We think that a thread was still in `epoll_wait` with the old deadline.
  The guest agent now sets a short timer after it stops a long one. One of the next 82 was still awake after 55 s, at a load of 460. Such a timer costs one needless wait or wake, and no more.
- **A guest that blocked just before it was preempted never slept.** We read the timers only of a guest that had been stopped for being blocked.
  So in a whole run of the tests, a sandbox in `time.sleep(3000)` got no wake timer for four minutes. We found this cause by reading, and a unit test shows it. It may also explain that one of 82.
- **A pause waited for open handles.** The old router hung up after 4 s of idleness, so nobody had noticed. The example then sat out its whole `Torpor-Wait`. A pause, a move and a drain now end a stream at once if it can be resumed.
- **Torpor's own pause first lasted 2 s.** That made `pause?drop=` useless to an operator. It now lasts for the slack.
