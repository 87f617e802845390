# Room for the next small wakes

2027-01-10. Status: in use, in `internal/policy/schedule/next_wakes.go`. It replaces the rule for RAM of [small-actors](small-actors.md).

On a node with little RAM, a small wake waited while a sleeper was saved and closed, and then made about 80 reads in a row.
Such a node now keeps room for two wakes, and loads a small actor whole on RAM that is free.
The p50 of `packed` fell from 145 to 110, and its p99 is 272. **The p99 of `--varied` hardly moved, and both targets are missed.** A wake reads two to five times the bytes.

    sudo journal/room-for-wakes/pair.sh FOLDER

Times are in ms. [probes.patch](room-for-wakes/probes.patch), which is for fa882d46 with this change alone, adds to each answer's `Server-Timing` its faults, its reads, and why the scheduler kept it waiting. No answer was wrong in any run.

## The two rules

**Room ahead.** A node of 691 MiB has about 255 for its actors. It kept an eighth free, which is 32, and a wake takes 35 to 60.
From the second wake that has waited for RAM, it now keeps twice the mean wake, in a third of its RAM at most. That ends 30 s after the last wake from packs.
[An earlier patch](small-tails/headroom.patch) kept the room at all times, which closes sleepers on a node that has no wakes to make. It also took the room from awake actors, and this takes it only from sleeping and idle ones.

**Loading whole.** The old rule asked for 128 MiB for each worker, so no small node ever swept. A wake may now take RAM that is free, less what every other worker's wake would need.
What it takes does not count towards its next grant, up to 32 MiB. Otherwise four swept guests would not fit where four plain ones did. Lent RAM may be used so, since the guest is soon closed and no image is written.

## On a quiet machine

`pair.sh` ran fa882d46 and the new code in turn, three times, on 32 cores. Both had the probes. Each crowd had two nodes of 691 MiB, 80 actors and about 220 requests in a run. A cell has the p50, the p90 and the worst.

| crowd | run 1 | run 2 | run 3 | pooled p50, p99 | CPU time | MiB fetched | slowest sync |
|---|---|---|---|---|---|---|---|
| `packed`, old | 142, 291, 996 | 140, 519, 989 | 151, 468, 806 | 145, 806 | 794 to 961 | 4 to 5 | 90, 123, 447 |
| `packed`, new | 107, 157, 308 | 108, 154, 342 | 114, 158, 291 | **110, 272** | 880 to 932 | 19 to 21 | 68, 61, 11 |
| `--varied`, old | 248, 520, 763 | 238, 509, 769 | 272, 558, 676 | 255, 642 | 1,019 to 1,063 | 10 to 11 | 6, 6, 10 |
| `--varied`, new | 212, 517, 641 | 214, 497, 649 | 232, 532, 675 | **220, 612** | 1,160 to 1,208 | 20 to 21 | 17, 6, 7 |

**The old code's p99 for `packed` is not that of a quiet disk,** on which it had 273 to 431. Its slowest wakes waited 300 to 800 for reads, probably while the other crowd was still being filled.
The new code ran beside the same neighbour and makes fewer reads in a row, but its syncs were quicker too. So only the gain in the p50 is sure.

The slowest requests of `--varied` start Node. The slowest tenth spends about 500 in the guest with either code, against 220 to 340 on the floor. Faults and reads are only about 50 of that, and the queue 12 to 42.
Wakes from `memory` took up to 455 too. **So about 200 is lost inside a sandbox that has been restored, and we did not find where.** On six cores of another model that part was about 50.
The p99 from `disk` is 611, which is 156 above the worst of 16 wakes from `memory`. The target is 80.

The longest stalls of the new `packed` were 121 to 175, and 86 to 153 of each was a wait for a worker. Holds of 6 and 7 s that never waited lost about 1%.
We did not find the 6% that `packed` had lost since 1290e299, and ran no storm.

## On six shared cores

One node had four workers, 691 MiB and 32 actors. Each row is one run with arrivals of its own, while other jobs used the disk. *Closing* is the mean wait for a sleeper's RAM.

| `packed`, 100 requests | p50, p90, worst | from `disk`: p50 | faults, reads | closing, in the slowest tenth | MiB fetched |
|---|---|---|---|---|---|
| neither rule | 63, 87, 107 | 71 | 22, 34 | 9 | 2 |
| room ahead alone | 68, 103, 289 | 71 | 26, 34 | 5 | 1 |
| loading whole alone | 61, 93, 205 | 64 | 3, 19 | 3 | 22 |
| both | 56, 87, 111 | 61 | 3, 11 | 6 | 23 |

A read took only 0.3 in those runs, and **the rules then gain about 10.** The two worst requests were in runs that had more requests at once than workers.
In an hour when a read took 0.8, one pair of `packed --varied` had a p50 of 243 and 180, a p97 of 553 and 578, and a worst of 909 and 685. The closing of its later wakes fell from 12 to 5.
One pair of `thrash` swept little, since its cores were busy. A stall of the disk made the worst request at 75% take 1,196 without the rules and 2,069 with them, and goodput at 150% was 91% and 95% of the floor's.

The limit for a wake of `packed` is about 45. A swept one has its mount at 13, its restore at 22, and its last files at 55, since those pass one thread of the volume server. Its guest uses 17 of processor time, against 7 when warm.

## What stops a guest in its hold

| suspect | finding |
|---|---|
| A stop for growth | It did not happen in these runs, and showed in none of the quiet machine's slowest requests. |
| A cut | None is made before the response begins. |
| **A time slice, or the wait after loading** | It made the long stalls: 500 to 1,833 in `thrash`, behind a stall of the disk or under overload. A guest that has loaded is already in its hold when it waits for a worker, so that wait shows as a stall. |
| Other threads on its core | On six cores a hold lost about 1%. A trace of the switches showed the node's threads and kernel workers. |
| gVisor | A guest that computes goes to the sentry every 10, for about 0.04. |

We changed none of these. A long request could be spared by slicing whoever has lost least so far. That would add up to 250 to a short request beside builds, to take it from one that lasts for seconds, so we did not build it.

## What lost, or was not built

| option | verdict |
|---|---|
| To sweep up to 48 MiB of memory, which covers a varied guest | In one pair with 850 MiB, the p50 was 194 against 163. Guests were 10 MiB larger, and wakes waited for closings again. The disk also stalled in that run. |
| To sweep a first wake from its start, if its template's other wakes were swept | Not built. First wakes took 113 against 71, but one later wake in four learns again and takes 91, so the p99 would gain about 20. |
| To begin the files' sweep before the usual blocks are read | Not built. It could gain 10, and the swept blocks would drop out of the working set. |

We had expected stops for growth to be the stalls, since their patience of 1 s fits the 1.1 s that `thrash` had shown.
