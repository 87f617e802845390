# What lies above the floor of the crowd's tail

2027-01-05. Status: in use.

The [crowd](crowd.md) missed its targets, hints gave no gain, and nobody knew how much of the tail was the tools' own.
With RAM for all, the added p99 was 70 ms on one machine and 1,341 ms on another, so the host sets the floor.
Above that floor we found minor faults after a fill, RAM that was set aside and never used, background work, and the queue for a worker.

    make build workspace-rootfs
    sudo python3 journal/crowd/measure.py fill bin/torpor
    sudo python3 journal/crowd/measure.py run bin/torpor 45022MiB --prefetch 0,1s --duration 150s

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

One TypeScript actor that never slept had a worst added time of 76 ms in 56 requests, and a Python one 140 ms. **So the tools themselves are steady.**
We had blamed their own spread, and that was wrong. On the quiet host, the 21 slowest requests with RAM for half had all met a guest that was lowered, wholly or in part.

What varies is the machine. The same TypeScript test run took 1.3 s at best, and 2.3 to 4.4 s on most machines, with no fault and little steal.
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
And the pager loaded an earlier sweep of the heap after about 125 faults, since its rule counted pieces, and these pieces do not compress. It now counts their bytes too.

## What lost

| option | result |
|---|---|
| The sentry and the stub always poll for each other | A test run took 2.4 to 3.2 s, against 2.7 to 4.0. That is within the noise. |
| They always poll, for 600 µs and not 120 | It took 2.3 to 3.1 s, with less steal, and the guest reached its limit of four processors more often. We had four runs, which is too few to pay processor time for. |
| The sandbox is pinned to one, two or three processors, so that none goes idle | It took 12, 5.3 and 3.8 s, against 3.7 to 4.2 on all eight. |
| The kernel may map neighbours in all watched memory | An edit from `disk` took 453 and 526 ms, against 587 and 619. But every working set would grow again, as in [heaps](heaps.md). |
| The watch also ends when a wake has streamed the whole image | We tried it in the second row of the small crowd's table, and took it out. Each such wake would look like a sweep to the next, and make that one stream everything too. |
| A request chooses between waiting and moving by their measured costs, and hints follow it | Not built. With short slices, one request in 1,396 moved, where 87 in 1,160 had. |
