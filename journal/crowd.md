# The crowd at full size

2027-01-05. Status: a record, which [crowd-tail](crowd-tail.md) carries on with newer figures. Both changes to the ladder are in use. The targets for the p99 were missed, and that for the p50 in two runs of three.

With 108 real workspaces on 4 workers and RAM for half, three runs had an added p50 of 31, 69 and 67 ms against a target of 50, and a p99 of 690, 1,225 and 1,449 against 500.
With hints the p99 was 624, 1,970 and 1,673 ms against 150. Most slow requests were test runs, and the host was busy in the last two runs. We have no figure for the old code.
Earlier runs showed that most of the tail is the tools' own extra work. They also showed two faults in the ladder's policy, and we fixed both.

    make build workspace-rootfs && sudo bin/torpor bench workspace --crowd --prefetch 0,1s -- --deny-egress 0.0.0.0/0

## The runs

### The main figure

These three runs are of commit 2a4b190, from one crowd, with the mended warm times. That commit is before the fixes c3a6764 and d657635.
The machine was a virtual one that ran nothing else, with 32 AMD EPYC cores, 125 GiB of RAM and Linux 6.18. Its host had other tenants.
Each run restarted the cluster, with one node, 4 workers and a `--node-memory` of 45,022 MiB. The store was a folder on the same disk.

    crowd="bin/torpor bench workspace --crowd --dir /var/tmp/crowds/new --keep /var/tmp/crowds/new.kept"
    up="--deny-egress 0.0.0.0/0,::/0 --node-cache 16GiB"
    sudo $crowd --duration 0 -- $up
    sudo $crowd --duration 117s --prefetch 0,1s --json -- $up    # and then 154s and 162s

A script, which [crowd/measure.py](crowd/measure.py) has since replaced, chose each length from the time that was left, and summed up the JSON. Times are added ms.
All 1,996 answers that were checked were right. No request went unserved, and no actor was rolled back.

| phase | run | requests | p50 | p90 | p99 | worst | over 500 | waited behind others | p99 without those waits | CPU ms for each request |
|---|---|---|---|---|---|---|---|---|---|---|
| no hints | 1 | 184 | 31 | 150 | 690 | 705 | 5 | 0 | 690 | 1,016 |
| no hints | 2 | 243 | 69 | 375 | 1,225 | 1,725 | 18 | 2 | 1,225 | 1,374 |
| no hints | 3 | 255 | 67 | 339 | **1,449** | 1,544 | 20 | 6 | 1,311 | 1,497 |
| hints 1 s ahead | 1 | 192 | 43 | 188 | 624 | 813 | 6 | 1 | 624 | 1,231 |
| hints 1 s ahead | 2 | 239 | 80 | 308 | **1,970** | 2,574 | 14 | 1 | 1,573 | 1,191 |
| hints 1 s ahead | 3 | 243 | 75 | 512 | 1,673 | 2,243 | 25 | 4 | 1,673 | 1,317 |

**Both targets for the p99 were missed in every run, and hints gave no gain that we can see.** A p99 here is the second or third slowest request.
The CPU time includes the tool's own. These are the requests that added over 500 ms, in the three runs together:

| phase | in all | woke from `running` | from `memory` | from `disk` | by tool |
|---|---|---|---|---|---|
| no hints | 43 of 682 | 7 of 130 | 35 of 542 | 1 of 10 | tests 28, edits 14, dev server 1 |
| hints 1 s ahead | 45 of 674 | 11 of 145 | 34 of 529 | 0 of 0 | tests 34, edits 5, compiler 5, `rg` 1 |

No request woke from the store. A guest that was still on its worker was slow about as often as one that woke from `memory`, so the wake is not what sets most of this tail.

The machine's cores waited for the host's for 1, 20 and 110 s in all in the three runs, which used 1,425, 1,558 and 1,814 s of CPU time.
That may be why the last two were slower, but we did not show it. The crowd was also older in each run. The first run was quiet, and it missed too.

| cost | run 1 | run 2 | run 3 |
|---|---|---|---|
| RAM held for actors at the end of each phase, GiB | 31.3, 30.5 | 30.9, 31.1 | 31.2, 31.0 |
| the most open files on the machine, above those of the idle machine | 67,028 | 67,993 | 70,187 |
| written to the disk, with the store, MiB a second | 26.3 | 14.8 | 16.1 |
| the same, if it went on for a day, TiB | 2.2 | 1.2 | 1.3 |
| stored for each request in each phase, MiB | 1.9, 2.0 | 2.6, 2.1 | 2.5, 2.8 |

We did not measure the pause in these runs.

**The old code was not measured.** We first tried to start two crowds at once on one machine, with that script and a `--node-cache` of 4 GiB.
One was of this commit, and one of 0b1bb61, which is the product of 9f51070 with the new benchmark. Both reached our time limits:
the new code had started 90 actors in 20 minutes, and the old had not finished in 18. Alone, and with 16 GiB, the new code took about 11 minutes.
The time that was left allowed only the new code, with phases shorter than the 300 requests that we wanted. To compare them, start the crowds one after the other.

### Earlier runs

A temporary log in the node gave each request's rung, faults, reads of files, and the processor time of its sandbox. No answer was wrong in any run.

These six ran in turn on a quiet machine of 32 cores, from one crowd, with a `--node-memory` of 45.8 GiB and no hints. Each measured 80 s,
so its p99 is its second slowest request. They came before the latest changes to the pager and to gVisor. Times are added ms.

| code | requests | p50 | p90 | p99 | worst | p99 of the waits behind others | met a lowered guest | met one that was partly in its image |
|---|---|---|---|---|---|---|---|---|
| before | 135 | -14 | 178 | 920 | 1,035 | 104 | 11 | 16 |
| before | 131 | 11 | 205 | 788 | 2,028 | 0 | 7 | 10 |
| before | 128 | 8 | 243 | 1,296 | 1,539 | 0 | 15 | 27 |
| filled after its answer | 124 | -16 | 135 | 926 | 969 | 0 | 9 | 1 |
| filled after its answer | 125 | 23 | 139 | 599 | 858 | 0 | 1 | 0 |
| filled after its answer | 123 | 23 | 227 | 1,032 | 1,450 | 195 | 7 | 0 |

About 30 guests were frozen and 75 compressed, and none was closed. We saw no slow request that had waited for RAM. A cut took 55 ms at the median, and 114 at worst.

Two longer phases, of 200 s each, ran with both fixes and the pager's changes, on 12 cores of a shared machine with a load of 20 to 70. That crowd had been started at a load of up to 250,
so its warm times were far too long, and the report flatters it. The second set of figures takes each tool's median in that phase, among guests that were wholly in RAM, as its warm time.

| phase | requests | as reported: p50 / p99 | against that median: p50 / p90 / p99 / worst |
|---|---|---|---|
| no hints | 311 | -77 / 498 | 12 / 149 / 538 / 625 |
| hints 1 s ahead | 325 | -125 / 154 | 13 / 111 / 427 / 681 |

An earlier pair on those cores, at a load of 70 to 150, had a p99 of 19 s and 36 s. Other programs had the processors, and a test run took up to 26 s.

## What sets the tail

Of the 766 requests on the quiet machine, 22 added more than 500 ms. The target allows seven.

| cause | requests | added, ms | how we know |
|---|---|---|---|
| clangd trims its heap | 8 | 860 to 1,540 | The sandbox used 1.1 s of processor time, in place of 0.1. Six had no fault |
| a test run takes longer than usual | 6 | 590 to 2,030 | No fault. The TypeScript tests take 4.8 s when warm |
| pylsp does more work in one edit | 5 | 640 to 860 | 0.8 to 1 s of processor time, and four had no fault. We guess that it is Python's collector |
| an edit wakes a compressed guest | 2 | 600 and 660 | 860 faults, which took 190 to 250 ms |
| every worker was busy | 1 | 1,030 | The report's `waits behind others` |

**clangd.** In an actor that never slept, one edit took 1,125 ms, a minute after clangd had started, and the guest's memory fell from 503 to 154 MiB.
That fits the `malloc_trim` that clangd calls once a minute. Only the first has much to free. A guest's clock stands still in sleep, so in the crowd that minute ends in the middle of the measurement.
In a `chroot`, no edit took over 200 ms. So this cost is ours: for each `madvise(MADV_DONTNEED)`, the sentry has the stub's thread call `munmap`.
[crowd/madvise.py](crowd/madvise.py) took 7 µs a call natively and 300 in an actor, at a load of 120.

Patches 0130 to 0132 have since removed most of that cost: see [below](#the-trim-after-the-quicker-handoff).

**Test runs.** We ran vitest after each of five other tools, in two actors at once, at a load of about 150. It keeps two processors busy, so whatever else runs can slow it.
After an edit it took 5.1 to 5.3 s, and after `echo` or `rg` it took 4.2 to 4.6 s in eight runs of nine. The workspace's servers used 260 to 500 ms of processor time meanwhile, against 50 to 150.
So a test may pay for what the edit before it left undone, while its warm time is always taken after the compiler. That is only a lead:
there were four such runs, and others took up to 15 s, in both actors at the same time, which we put down to the machine.

**Workers.** They served for 16 to 31% of the time, and four of them seldom made a request wait. With one or two on a node they would set the tail:
[The workloads' page](../internal/lab/bench/README.md#the-crowd-on-a-running-cluster) has the odds.

## The trim after the quicker handoff

The first trim is about 3,700 calls of `madvise`, which free 355 MiB. [Patches 0130 to 0132](awake.md) made each trip to the stub cheaper, and landed after the runs above.
We also built [crowd/free-in-place.patch](crowd/free-in-place.patch), which saves the trip. For up to 512 KiB of private memory that no other process shares and that has no absent page,
it punches a hole in the memory file and leaves the mapping. It asks the host for the resident size of such memory.

    torpor actor exec ID -u root -- python3 -c "$(head -n -1 internal/lab/bench/workspace/guest.py; cat journal/crowd/trim.py)"

Each figure is one run, in ms but for the first row. The builds ran within seconds of each other, on 12 cores of a machine whose load was 10 to 150, so compare only within a row.
For the rows of `malloc_trim` alone, a preloaded library had clangd make the call at a signal.

| what | before 0130 | with 0130 to 0132 | and freeing in place |
|---|---|---|---|
| `madvise.py`, µs a call (3 natively) | 152, 142, 147 | 38, 33, 34 | 24, 25, 23 |
| the edit that trims, never slept | 652, 660 | 290, 268 | not run |
| the same, on a busier machine | 844 | 353 | 237 |
| the same, parked half a minute before | 1,053 | 501 | 448 |
| `malloc_trim` alone, never slept | 665, 602, 1,635 | 298, 268, 561 | 246, 231, 397 |
| `malloc_trim` alone, parked, woken and idle for 2 s | 440, 530, 699 | 165, 74, 120 | 131, 114, 131 |
| a second `malloc_trim` at once, median | 7 | 7 | 20 |

**Freeing in place lost.** It saves a seventh to a third in a guest that has never slept, and nothing clear in one that has, as every guest of the crowd has.
The host must still interrupt the processor on which the stub polls, to flush its TLB, and that is about 40% of the punch. The caller must also wait while the pages are freed, which the sentry now does in the background.
And it has costs: the peak resident size can be too high, reading `/proc/PID/stat` needs `mincore`, and a write after a fork fills the holes around it.
Its six tests passed. We did not go on to check that each fails when its part of the patch is undone.

We had guessed that the trip was nearly all of the cost, and it was, until 0130. We did not try to have the calling thread make the `munmap`, since the stub's handler comes to us compiled.
To put off the `munmap` and batch it would lose what the guest writes to those pages meanwhile. Only [the main figure](#the-main-figure) has these patches.

## The two faults in the policy

**Each tool of a burst paid for its own pages.** A guest that woke from its image loaded what one tool touched, and the next tool touched something else.
So 53 of 394 requests met a guest that was still partly in its image, beside the 33 that woke one. Only a guest from packs was filled, and only after it had given up its worker.
Now any guest that is worth it is filled once it has been idle for 400 ms. Then 1 request of 372 met such a guest.

**Active workspaces were closed while half of the RAM held frozen guests.** On a fast disk, parking is the cheaper step, so the crowd drifted there until its images reached their bound.
Each further parking then had the coldest guest closed: 15 in two and a half minutes, with `--node-cache 16GiB`. Short runs never got so far.
Now parking stops at three quarters of the bound while compression can still make room. With half of that cache, the images stopped at 3.0 GiB, and no guest was closed in eight minutes.

## A design that lost

[crowd/fill-at-wake.patch](crowd/fill-at-wake.patch) fills a compressed guest at once, beside its request, since it will be filled afterwards anyway.
We woke compressed guests of the crowd with and without it, in turn, at a load of about 80. These are the medians of the whole times, in ms:

| tool | wakes each way | as it is | filled at the wake |
|---|---|---|---|
| TypeScript, edit | 8 | 559 | 490 |
| Python, edit | 8 | 569 | 710 |
| C++, edit | 4 | 290 | 262 |

That is no clear gain, so we left it out. Faults are only about a third of what such a wake adds. We did not find where the rest goes.

## With only the public API

One Python workspace got `echo`, `git`, the dev server, an edit, the compiler and another edit, 3 s apart. These are the faults that each caused.

| before the first call | after each call | faults | fills |
|---|---|---|---|
| `pause?drop=true` | `pause` | 323, 421, 0, 0, 0, 0 | 1 |
| `pause?drop=memory` | `pause` | 120, 166, 0, 0, 0, 0 | 1 |
| `pause?drop=true` | 3 s of idleness, and then `pause` | 0, 0, 0, 0, 0, 0 | 1 |
| `pause?drop=memory` | 3 s of idleness, and then `pause` | 279, 0, 0, 0, 0, 0 | 1 |
| `pause?drop=memory` | `pause?drop=memory` | 118, 124, 270, 230, 32, 230 | 0 |

The first two rows were filled only after their second call: `echo` had used too little to be worth it, and the node had just started and knew nothing of that kind of actor.
We did not find out why the third row's first call counted no fault. The last row is as it should be: a client that parks its actor gets no fill.

## What is wrong with the measure

- The warm times are taken while many workspaces start at once. On the quiet machine, requests to a guest that was still on its worker added -23 to -69 ms at the median.
  So the reported times are about 45 ms too low, and the true p50 is near its target of 50.
  We have since mended that. Two actors of each kind start alone, and are timed once they have run their tools as often as the others will have.
  Each actor's warm time is the lesser of its own and their median, so no added time is shorter than it would have been.
  To time all 108 alone would take half an hour, and this adds about three minutes. We tried it on a crowd of nine. Only [the main figure](#the-main-figure) has the new warm times.
- A median cannot stand for a tool whose own time varies by a second. A run with RAM for all would show that floor. We have not made one.

## Wrong guesses

- We expected the restart before the measurement to leave guests that lack pages. On 12 cores all 108 were whole within 60 s, before the measurement began.
- We expected saves to be in the way of hinted requests. A cut is too short for that.
