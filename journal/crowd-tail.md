# What lies above the floor of the crowd's tail

2027-01-05. Status: in use. The crowd's targets were all missed, and so they were with RAM for all.

The [crowd](crowd.md) missed its targets, hints gave no gain, and nobody knew how much of the tail was the tools' own.
We removed five costs, and RAM for half is now about as quick as RAM for all. On 32 cores the added p99 is 1,140 to 1,297 ms, against 1,267 with RAM for all and 2,639 to 2,736 for commit 9f51070.
What remains is mostly test runs, whose time follows the speed of a shared host. On the one quiet host that we met, a smaller crowd had a p99 of 295 ms.

    make build workspace-rootfs
    sudo python3 journal/crowd/measure.py fill bin/torpor
    sudo python3 journal/crowd/measure.py run bin/torpor 44710MiB --prefetch 0,1s --duration 160s    # and 100GiB for the control

## The results

Times are added ms, and a cell lists its runs in order. Each phase had 223 to 269 requests, so its p99 is its third slowest.
Every answer was checked, and none was wrong. No request went unserved, and no actor was rolled back.

### One machine

There were 108 workspaces on one node of 4 workers, in a virtual machine of 32 cores that ran nothing else. The old and the new code had a machine each, and did not take turns.
The old code had a `--node-memory` of 45,022 MiB, and today's benchmark as its client.

| code | RAM | hints | p50 | p90 | p99 | worst | requests over 500 |
|---|---|---|---|---|---|---|---|
| 9f51070 | for half | none | 123; 120; 148 | 932; 1,615; 1,161 | 2,736; 2,639; 2,735 | 4,517 | 58; 69; 63 |
| ab1e2e2 | for half | none | **61; 61; 59** | 269; 319; 280 | **1,297; 1,180; 1,140** | 1,703 | 15; 13; 12 |
| ab1e2e2 | for half | 1 s ahead | 88; 64; 46 | 882; 312; 309 | **2,188; 1,443; 1,226** | 2,461 | 36; 20; 18 |
| ab1e2e2 | for all | none | 45 | 249 | 1,267 | 1,972 | 9 |

**The targets of 50 and 500 ms, and of 150 with hints, were missed in every run.** Nor is this p99 clearly better than the 690, 1,225 and 1,449 that [an earlier commit](crowd.md) had on another machine.
Without hints, 32 of 728 requests met a lowered guest, and with hints none did. So hints do all that they can, and still show no gain. The node held 35 GiB of actors, where it had held 31.
Of the six slowest requests in each of the new code's seven phases, 40 of 42 were test runs, and the other two were edits for clangd.
A TypeScript test's warm time was 3.7 s. A plain loop in Python, which ran beside each run and outside Torpor, took from 0.52 to 1.17 s for the same work.

### Four machines

Each was a virtual machine of 8 cores, with a store server and a node of one worker and 11,496 MiB, as in [workspace](workspace.md#the-crowd-on-four-machines).
We used two sets of machines. The first ran an earlier state of these changes, with the probe.

| machines | RAM | hints | p50 | p90 | p99 | worst |
|---|---|---|---|---|---|---|
| the second set, with all five changes | for half | none | **70; 78; 91** | 347; 452; 484 | **2,611; 2,099; 2,390** | 5,134 |
| the second set, with all five changes | for half | 1 s ahead | 63; 67; 75 | 274; 479; 332 | **1,714; 2,768; 2,063** | 4,266 |
| the second set, with all five changes | for all | none | 103 | 437 | 2,602 | 5,656 |
| the first set | for half | none | 139; 189; 123 | 734; 1,346; 865 | 3,033; 5,379; 2,093 | 10,281 |
| the first set | for half | 1 s ahead | 116; 253; 122 | 696; 2,314; 831 | 2,585; 13,082; 3,754 | 22,307 |
| the first set | for all | none | 117 | 1,029 | 5,231 | 6,636 |

**All targets were missed here too, and RAM for all did no better.** On the second set no request woke from the store, and 80 of the 112 that added over 500 ms were test runs.
The loop in Python took 0.35 to 0.95 s on those machines in nearly all samples, and often doubled or halved within half a minute.
On the first set, a TypeScript test's warm time was 1.3 s, and its median in the crowd was 2.5 s or more on every machine. We did not run the old code on four machines.

### `full --node` from `disk`

Six actors got three wakes a second, 200 times, on one machine of 8 cores. The old code and the new took turns. These are whole times.

| code | p50 | p99 | pause, p50 | CPU time of a cycle |
|---|---|---|---|---|
| 9f51070 | 1,327; 11,063; 8,840 | 6,044; 15,167; 12,440 | 229; 290; 277 | 1,683; 2,182; 2,071 |
| with these changes | 3,471; 4,345; 7,374 | 8,708; 11,019; 11,909 | 668; 674; 706 | 1,931; 2,124; 2,158 |
| 97109e0, in a later pair | 7,503 | 22,400 | 858 | 2,423 |
| with these changes, in that pair | 2,498 | 10,720 | 607 | 1,912 |

It is now about level with the old code, and both are overloaded. A wake loads 285 MiB in place of 394, though it uses about 105.
**The pause is still two and a half to three times as long as the old one,** since it writes an image and frees the pages too.
`full --scatter` from `disk` overloads that machine as well: it loads 367 MiB at each wake, and its p99 was 7.8 s, against 11.4 at commit 97109e0.

## How we looked

[crowd/probe.patch](crowd/probe.patch) adds counters to each answer's `Server-Timing`, so the benchmark's JSON has them for every request.
They are the guest's faults of both kinds, the bytes that it had in its image, and the processor time that the machine used and that its host took away (*steal*).

Most trials used a *small crowd:* 30 workspaces on 4 workers, with one request a second, on a virtual machine of 8 cores that ran nothing else.
Times are added ms, and each cell has the p50, the p90 and the p99 of one run.

    sudo bin/torpor bench workspace --crowd --actors 30 --rate 0.25 --duration 4m -- --node-cache 8GiB

## The floor

| small crowd, commit 97109e0 | RAM for all | RAM for half |
|---|---|---|
| on a machine whose host was quiet | -19 / 18 / 70 | 6 / 163 / 501 |
| on a machine whose host was busy | 62 / 262 / 1,341 | 96 / 725 / 5,980 |

One TypeScript actor that never slept had a worst added time of 76 ms in 56 requests, and a Python one 140 ms. **So on a steady machine the tools are mostly steady too.**
We had put too much down to their own spread. On the quiet host, the 21 slowest requests with RAM for half had all met a guest that was lowered, wholly or in part.

What varies most is the machine. The same TypeScript test run took 1.3 s at best, and 2.3 to 4.4 s on most machines, with no fault and little steal.
It took 6 s and 22 s when the host took away 15 s and 89 s of processor time meanwhile. A test run is one request in 21, so it sets the p99 whenever the machine has slowed since its warm time was taken.
In a `chroot` it took 1.0 s, on a machine where an actor took 3 to 5. It makes 23,000 system calls, and each may have to wake an idle processor, which is slow on a busy host.

## Five changes

**A filled guest is no longer watched.** After a hint and a complete fill, a TypeScript edit took 467 ms in place of 220, with no fault at the pager. It had 109,000 minor faults.
The pager has the kernel map watched memory [one page at a time](heaps.md), so that it can see which pages were used. A guest with no absent page needs no watching, so a fill now ends it.
That edit then took 220 to 250 ms, with 15,000 minor faults. The price is that a filled guest's record of used pages is coarse until its next lowering or restore.

**Guests get more of a large node's RAM.** A node of 44 GiB held only 31 GiB of actors. Two sixteenths of the bound were set aside for the node, and an eighth of the rest was kept free.
None of those needs grows with the bound. Each sixteenth now stops at 1 GiB, and the free part at what the node's workers could wake at once. Nodes of up to 16 GiB are unchanged.

**Background work keeps out of the way.** A wake from an image sets off a lowering, and is followed by a fill. Those had up to four and seven threads each.
A `git status` in a guest that had all its pages added 317 ms, while the machine used 2.4 s of processor time. Each now gets a quarter of the processors,
and a lowering waits for a wake from an image while RAM allows. We measured the wait, and not the limit on threads by itself.

| small crowd on the quiet host | no hints | hints 1 s ahead |
|---|---|---|
| commit 97109e0 | 6 / 163 / 501 | not run |
| a filled guest is not watched | -1 / 145 / 433 | -6 / 55 / 415 |
| and lowerings wait, and lone pages stay in RAM | -6 / 49 / 295 | -11 / 28 / 200 |

**A short request waits 100 ms for a worker, and not 1 s.** [Time slices](waiting.md) first gave new work a whole second, which only an overloaded node needs.
[crowd/workers.py](crowd/workers.py) models the queue alone, with wakes that cost nothing. These are its p99s:

| workers on a node, and the length of a test run | no slices | a first slice of 1 s | a first slice of 100 ms |
|---|---|---|---|
| four; 1.5 s or 3.5 s | 0 | 0 | 0 |
| two; 3.5 s | 565 | 170 | 115 |
| one; 1.5 s | 1,085 | 750 | 300 |
| one; 3.5 s | 3,225 | 1,400 | 1,230 |

The long slice now applies only while more than two actors wait for each worker. **With one worker on a node, no rule for slices can meet 150 ms,** nor 500 ms on a slow machine,
because a test run pays for every request that passes it.

**A heap of V8's loads less from its image.** `full --node` loaded 398 MiB at each wake from `disk`, which is nearly all of it, and then had to compare and free those pages. There were two causes.
V8 touches one page in every 256 KiB, and each took a piece of 64 KiB. Such lone pages now stay in RAM, up to 16 MiB; this guest keeps 9.
And the pager loaded an earlier sweep of the heap after too few faults, since its rule counted pieces, and these pieces do not compress. It now counts their bytes too.

## What lost

| option | result |
|---|---|
| The sentry and the stub always poll for each other | A test run took 2.4 to 3.2 s, against 2.7 to 4.0. That is within the noise. |
| They always poll, for 600 µs and not 120 | It took 2.3 to 3.1 s, with less steal, and the guest reached its limit of four processors more often. We had four runs, which is too few to pay processor time for. |
| The sandbox is pinned to one, two or three processors, so that none goes idle | It took 12, 5.3 and 3.8 s, against 3.7 to 4.2 on all eight. |
| The kernel may map neighbours in all watched memory | An edit from `disk` took 453 and 526 ms, against 587 and 619. But every working set would grow again, as in [heaps](heaps.md). |
| The watch also ends when a wake has streamed the whole image | We tried it in the second row of the small crowd's table, and took it out. Each such wake would look like a sweep to the next, and make that one stream everything too. |
| A request chooses between waiting and moving by their measured costs, and hints follow it | Not built. With short slices, one request in 1,396 moved, where 87 in 1,160 had. |

## What is left

- **The control is not a pure floor.** Its guests were still frozen, saved and thawed, and we did not run a whole crowd that never sleeps.
  On 32 cores it added 58 ms at the median for a frozen guest, and 4 ms for one that was still running. That gap is probably ours, and is as large as the target for the p50. We did not profile it.
- **We have not shown that the host explains all of the slow test runs.** That needs a machine with no other tenants, and we had none.
- **A test run takes three times as long as in a `chroot`, or more.** Its profile is flat, with the handoff between the stub and the sentry on top. To shorten it would shrink both the tail and the queue for workers.
