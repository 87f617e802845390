# The baseline, and where we stand

The baseline is commit **d3ad3e5**, tagged `baseline`: the first that kept the five promises on several machines,
before any work on speed. The figures here are from 2720b87 unless they say otherwise. Times are in ms. Three
figures in a cell are three runs. With 150 requests or fewer, a p99 is one of the two worst.

Every answer in every run was checked, and none was wrong.

## Baseline against now

`torpor bench full --tiers store --wakes 90`: six actors, three wakes a second, on machines of 32 cores that ran nothing else.
They are slower than the ones further down: the guest's warm time is 57 to 69 ms. The two columns come from two machines
of one kind, because a time limit of ours cut short the runs that were to alternate.

| | baseline | now |
|---|---|---|
| p50 | 672, 674, 665 | 475, 470, 496 |
| p99, against a bar of 500 | 807, 802, 787 | 516, 541, 583: **missed** |
| the first wake after filling, p50 | 1,126, 1,028, 1,023 | 1,048, 1,032, 983 |
| pause p99 | 136, 132, 123 | 113, 112, 111 |
| fetched, MiB | 60 | 43 |
| CPU | 1,174, 1,187, 1,145 | 959, 966, 985 |
| stored, MiB | 5.3 | 6.4 |

The gain costs a fifth more bytes stored. On the same kind of machine, `packed` had a p99 of 304 and 290
in two runs, against a bar of 250, and the peer was 2.7 times slower than Torpor in one.

A lighter run, `--actors 2 --wakes 60 --rate 1.5`, did alternate the two on one machine. The third run of db297e7 reached our limit of
180 s and gave no figures; its other two had taken 177 s, since the benchmark now also measures the floor.

| | baseline | db297e7 |
|---|---|---|
| p50 | 515, 463, 522 | 342, 332 |
| p99 | 639, 604, 651 | 408, 395 |

## One machine of 8 cores

Virtual machines with 8 AMD cores, a different one for each run. They share their hosts, and it shows: the same
program's warm time was 20 ms on one and 35 on the next. Their disks are small, so `full` had 1 to 3 actors in place of 6.

| `full` | bar | measured | |
|---|---|---|---|
| from the store, p99 | 500, and the goal is 200 | 206, 325, 350 (p50 167, 271, 286) | met |
| the same, one actor in a closed loop | 500 | 241, 311, 715 (p50 206, 253, 497) | **missed** on a slow machine |
| with `--scatter` | 500 | 1,186, 1,249, 1,255 (p50 586, 662, 716) | **missed** |
| with `--node` | 500 | 903, 939, 1,430 (p50 776, 801, 1,117) | **missed** |
| from disk, p99 | 200 | 178, 314, 335 | **missed** in two |
| from RAM, p99 above the warm time | 25 | 16, 29, 32 | **missed** in two |
| running, p50 above the warm time | 5 | 4.1, 6.0, 6.8 | **missed** in two |
| pause, p99 | 300 | 66, 95, 98; `--scatter` 242 to 306; `--node` 231 to 471 | met, but for one run of each variant |
| stored, MiB | 7.15 | 6.6; `--scatter` 6.7; `--node` 24 | met, but not by Node |
| fetched, MiB | 53 | 44; `--scatter` 175; `--node` 195 | met, but not by the variants |
| `--scale 4` over `--scale 1`, wake p50 | 1.2 | 1.33, 1.24, 0.62 | not shown: see below |
| the same, pause p50 | 1.2 | 1.13, 1.08, 0.77 | met |
| times faster than the peer | 5 | 4.8, 4.1, 3.1 | **missed** |
| times fewer bytes stored than the peer | 50 | 226, 231, 227 | met |

The two scales ran one after the other, and the machines drifted by more than the bar. The counts did not drift:
at four times the size a wake fetched 45 MiB against 44, stored the same, and made 605 reads against 493.

| crowds | bar | measured | |
|---|---|---|---|
| `storm`, 120 actors on 4 nodes of 1 worker: bystanders' p99 | 500 | 337, 482, 1,628 | **missed** in one |
| the same: all served | within 10 s of its end | before its end, in all three | met |
| `storm --store-rate 10`, 84 actors: goodput | 90% of what the cap allows | 36%, 35%, 26% | **missed** |
| the same: refusals that were late | none | 0 of 2,297 | met |
| `thrash`, 4 workers: time spent saving | 5% | 1.7% at most | met |
| the same: goodput at twice the capacity | 90% of its peak | 94%, 91%, 85% | **missed** in one |
| `packed --fault`, 80 actors on 4 nodes of 1 worker: that node's actors, at worst | 6.5 s | killed: 3.9, 5.0, 2.7 s; stalled: 0.6, 5.0, 2.2 s | met |
| the same: the others' p99 | 500 | killed: 3,154, 4,967, 3,291; stalled: 819, 2,893, 740 | **missed** |
| the same with 160 actors on 16 workers and 32 cores, one run each: that node's actors | 6.5 s | 2.9 s killed, 4.3 s stalled | met |
| the same: the others' p99 | 500 | 424 killed, 430 stalled | met |

With one worker on a node, requests queue even with no fault: the p99 outside it was 940 to 1,500. In the last stalled run it was 3,057,
while compilers shared the machine.

## Separate machines

Four of 8 cores, with a 3 ms round trip and links of about 75 MB/s, and a fifth for the client. Commit c760513.
`packed` had 432 actors on 16 workers, and `--node-memory 900MiB`.

| | bar | p50 | p99 | |
|---|---|---|---|---|
| `full` from the store | 500 | 253, 250, 291 | 326, 436, 417 | met |
| moved within its group | 500 | 258, 257, 286 | 354, 365, 417 | met |
| moved to a machine with none of its bytes | 1.5 times the floor | 793, 788, 803 | 961, 934, 1,037 | **missed** |
| `full`, pause | 300 | 107, 114, 120 | 208, 362, 348 | **missed** in two |
| `packed` | 250 | 81, 78, 80 | 224, 226, 225 | met, with nothing refused |
| `packed`, `remote` alone | 500 | 144, 134, 143 | 251, 260, 235 | met |
| `packed --no-hold`, 43 wakes a second, one run | 500 at 2 wakes a second for each core | 380 | 984 | **missed**, at 1.3 for each core |
| `storm`, bystanders, one run of 3d75296 | 500 | | 251 | met |

The benchmark's floor for the move outside was 116 to 192 ms, which makes the ratio 4.1 to 6.9. But it measured the link at 190 to
310 MB/s, more than a link there carries for long. At 75 MB/s the floor is about 400 ms, and the ratio 2.

`full` ran at 1.5 wakes a second. At 3 a second, on 3d75296, its p99 from the store was 618.

## Why the misses

The mean for each request, by the node's counters. Faults overlap, so their times do not add up.

| | wake p50 | memory faults | waiting for them | memory loaded | store reads | fetched | CPU |
|---|---|---|---|---|---|---|---|
| Python, in runs | 253 | 95 | 29 | 40 MiB | 301 | 43 MiB | 480 to 780 |
| `--scatter` | 641 | 962 | 295 | 136 MiB | 3,122 | 175 MiB | 1,647 |
| `--node` | 994 | 783 | 424 | 218 MiB | 1,595 | 195 MiB | 2,421 |
| moved outside | 793 | 95 | 334 | 40 MiB | 321 | 44 MiB | |

- **Scattered pages.** A fifth of a request's pages are new, and at 4 KiB each that is a thousand faults that no history predicts.
  The pager then fills ahead, and loads five times what is touched. See [pager](pager.md).
- **Node** loads 218 MiB of a heap of 545 and stores six times what the request changes. We put that down to its collector,
  which reads and moves what the request does not, but have not traced it.
- **From disk** is hardly faster than from the store, since both are local files. Restoring takes 30 to 50 ms, and the rest is in
  the guest, which waits for its pages to be checked, copied and mapped, and for its files.
- **Outside the group,** 44 MiB take 615 ms of the link. The floor counts only the 26.7 that the request touches.
- **A saturated store takes the bystanders down too.** The link was 80 to 86% busy, yet a cold wake of these actors fetches 19 MiB to touch 3.8.
  Worse, it holds its worker for the 14 s that it waits for them, and with one worker on a node everybody waits behind it: 4 or 5 requests in 10
  were never served. [Ordering the link](priorities.md) was not enough. Admission has to count bytes, so that a wake gets a worker only once its
  working set has arrived. **That is not built,** and is the first thing to build.

## An old actor

`torpor bench full --tiers store --actors 1 --wakes 5000 --rate 0`, on 8 cores. The first 500 cycles against the last 500, where the bar is 1.25 times:

| commit | wake p50 | reads | a copy of the store, over the 1,424 MiB of data |
|---|---|---|---|
| 60a14dd | 204, 269: **1.32** | 542, 569 | 1.99 |
| 2720b87 | 190, 195: 1.03 | 519, 540 | 1.99 |
| 2720b87 | 281, 203: 0.72 | 516, 545 | 1.99 |

We first took the 1.32 for age, and suspected the kernel's state. That stayed at 69 kB, and a young actor on the same machine then took 302 ms.
The machines drift by more than the bar; straight after each of the other two runs, a new actor took 232. The reads are the better evidence.
The store's bar is 2, so there is no slack there, though the root file system and garbage not yet vacuumed count against it.
A fourth run finished its cycles, but its machine was released before it reported.

## Faults on separate machines

`torpor verify load` drove four machines for 300 s, with upkeep hurried, while eight faults struck live work: a loss of power,
a pause of 20 s, a partition, a one-way partition, a clock an hour ahead, a loss of power with a return on wiped disks, a loss of
power everywhere 17 s into that machine's repair, and one more.

| commit | operations | answers | rollbacks | broken promises | slowest failover |
|---|---|---|---|---|---|
| c760513 | 8,814 | 4,286 | 63 | 0 | 6.2 s |
| 2720b87 | 8,727 | 4,126 | 51 | 0 | 4.9 s |

Afterwards `torpor store check` found three good copies of everything. The baseline passed a like run, without the wiped disks.

## Wrong guesses

- That a run which stalled in `packed` was a livelock in the scheduler. The disk was full, and every node was rightly refusing to drop
  what it could not save. But the nodes' caches, at 2.6 GB each, were what filled it: a cache does not give way to a store server on its disk.
  Set `--node-cache` so that both fit.
