# Where the time goes, at the largest size that we can borrow

2027-01-10. Status: a record.

We ran the main job on 134 real machines at the full count, with half a core for each worker, and on 12 at the real size.
**At the full count the machines were busy, and the tail was long requests that shared one server's cores.** A storm then made the cluster give way.
**At the real size the machines were idle, and a wake waited for one fault after another.**

    bin/torpor bench full-count size --plan build/plan --cores 6
    python3 journal/where-the-time-goes/sample.py samples-PLACE.jsonl http://HOST:7420/metrics    # on each machine, after `setup`
    python3 journal/where-the-time-goes/table.py RECORDS

## The questions

These were written before the runs. One machine cannot hold 55,000 actors' sandboxes, and has no links between its nodes.

1. At the full count, near the processors' limit: what share of the machines' time is computing, sending, disk and waiting, and why are the slowest requests and machines slow?
   The smallest cluster whose disks hold the count has 125 servers.
2. At the real size: what does a heavy wake cost when its packs are on three of eight machines, with real links between them? That run also rehearses the first.

## The sizes

**The full size cannot be had.** It is 77 TB of actors before copies, and the largest cluster on offer has 24 TB of disk. So the count and the size are two runs.

| | the full count | the real size |
|---|---|---|
| actors | 2,000,000 registered, 40,000 active and 15,000 cold, **of 7.4 MiB each** over a template of 1.4 GiB | **12,** of 400 MiB and 1 GiB of files each |
| servers | 125 of 6 cores, each with 12 workers and 2 GiB for its node | 8 of 8 cores, each with 4 workers |
| load | 720 requests a second, of which 628 are wakes | 4 wakes a second |
| a round trip | 4 ms or more | 2 ms or more |
| cost | 260 core-hours | 16 core-hours |

All were virtual machines (AMD EPYC) on shared hosts, and their traffic went through tunnels. We edited the plan to have those servers, workers and sizes.
Each load was played once. [The earlier full count](full-count.md) had 1,200 cores to these 750, and its holds went by the clock, which hid a guest's waits for a processor. So its p99 of 338 ms is no baseline for this one.

## The table, for commit fb5f72e0

Times are in ms unless they say otherwise. A request's hold is taken off its time.

| | steady, 432 a second | steady, 720 | the storm's bystanders | the storm | `--scatter` | `--node` |
|---|---|---|---|---|---|---|
| requests, and unserved | 25,950; 1 | 86,912; 12 | 64,368; 25 | 15,000; 437 | 300; 0 | 300; 0 |
| **p50; p99** | 144; 1,227 | 347; 3,708 | 3,747; 23,570 | 25,878; never | 343; 625 | 656; 2,316 |
| **the limit** | 55 | 55 | 55 | 55 | 90 | 135; 305 with a collection |
| servers' own p99: half, 90%, last | 889; 2,101; 8,149 | 3,560; 4,967; 19,264 | 16,926; 29,911; 56,697 | 54,646; 59,263; 59,968 | 437; 1,364; 1,364 | 2,277; 3,373; 3,373 |
| **a typical request; the slowest 1%** | | | | | | |
| in a queue | 12; 120 | 38; 1,083 | 2,226; 5,796 | 6,466; 7,040 | 14; 21 | 23; 29 |
| the registry | 13; 18 | 24; 20 | 42; 41 | 53; 49 | 12; 18 | 18; 17 |
| the restore | 5; 16 | 34; 29 | 85; 75 | 117; 131 | 32; 57 | 48; 57 |
| the guest's work and faults | 60; 134 | 133; 158 | 444; 833 | 6,106; 7,883 | **268; 861** | **552; 2,735** |
| stalled in its hold | 35; **1,684** | 95; **4,747** | 908; 6,833 | **11,179**; 9,771 | | |
| the gate, hops and retries | 19; 23 | 24; 202 | 44; **19,850** | 1,262; **33,601** | 15; 17 | 16; 15 |
| **the time of the better 90% of the servers** | | | | | | |
| computing: sandboxes and the kernel | 33% | 49% | 51% | | 2% | 6% |
| computing: the node | 9% | 18% | 34% | | 6% | 12% |
| computing: the store server | 4% | 3% | 4% | | 1% | 3% |
| sending: the tunnel | 2% | 3% | 3% | | 1% | 2% |
| stolen by the host | 3% | 4% | 3% | | 0% | 5% |
| idle, for the disk | 2% | 1% | 0% | | 0% | 1% |
| idle | 47% | 22% | 5% | | 89% | 72% |
| the disk is busy; MB sent a second | 11%; 10 | 7%; 16 | 8%; 22 | | 11%; 15 | 9%; 37 |
| some task waits for a processor | 23% | 49% | 81% | | 3% | 9% |
| **the worst tenth of the servers** | | | | | | |
| its part of the slowest 1% | 42% | 22% | 66% | 38% | | |
| its part of the requests | 11% | 10% | 8% | 10% | | |
| stolen by the host | 8% | 7% | **21%** | 9% | | |

| phase, in seconds | half of the machines had finished | 90% | the last | the limit |
|---|---|---|---|---|
| starting the servers | 12 | 12 | 13 | |
| filling, by client | 187 | 193 | 193 | 10, to write 9.8 GB on each disk at 1 GB/s |
| registering beside that, by client | 273 | 276 | 276 | |
| the storm, by each server's last answer | 97 | 103 | 125 | 60, and the last holds |
| reading every byte, by client | 95 | 108 | 108 | 3, to read 3.3 GB on each disk |
| reading every byte at the real size, by actor: `--scatter`, and `--node` | 40, and 50 | 70, and 100 | 91, and 141 | 2 |

**How the limits are counted.** A small request is 28 ms of its guest's own work, six round trips of 4 ms, and 3 ms to read its 3.9 MiB.
No queue is needed: holds and work take 51% of the 750 cores at 720 a second, and 68% in the storm's minute.
A large one is its guest's time awake, which earlier trials put at 70, 115 and 285 ms on other processors, and 20 ms of trips and restore, if all loading overlaps.

## Why the last ones were last

- **The slowest requests are long ones.** Their mean hold was 5 s, and they lost a third to a half of that time again to other guests of the same server.
  At 432 a second, half of all processor time was idle meanwhile. A node with a free worker takes a wake even if it has no free core.
- **It is not one slow machine,** in the steady load: the tail was spread over nearly all servers. In the storm it was: hosts stole a fifth of the worst tenth's time, and those went on taking requests.
- **In the storm the node's own work doubled,** to a third of all cores, which is 290 ms for each request. With the holds, that left nothing.
  The storm's guests ran in the idle class and kept their workers for 17 s each, so bystanders queued behind them.
- **A quarter of the node's time is Go's collector,** by profiles of 11 nodes at 432 a second. With 125 peers its heap was 270 MB, and its limit leaves only a quarter more than is live.
  Two thirds of that work ran on processors that Go took for idle, and that guests wanted. Reading packs was 12%, and saves 5%.
- **Disks, links and the registry had room.** The members' processors were half idle, and their disks busy for a third of the time.
- **At the real size nothing was busy.** A wake made 835 to 1,207 faults of memory and 143 of files.

So at the count each machine needs less to do, and long work must be spread. At the size, the waits must be overlapped.

## What went wrong

**The report called 17 answers wrong, and six actors failed the audit.** During the fill one server could hardly reach any other for a minute and a half, with processors to spare, and lost its lease.
Eleven of its actors were rolled back, which their records counted and listed. The benchmark ignored the count in the answer to their pause, and took six empty actors for filled.
We read the timelines of two of the six, and the log names a third. For the other three that is an inference. The benchmark now fills such an actor again.
Every other answer and byte was right, and the checker had no objection to either load.

The catalog's writer gave up its place eight times, as slow. Nodes logged 34,000 times that a store server was silent, nearly all in the fill and the storm, and a quarter of them on that one server.

We played no stall and no loss. The `--node` run was interrupted as it deleted its actors, after its audit.

## Again, after the sweep and the direct handoff

**The questions,** written before the runs. Do sweeps shorten a real-size wake on machines with disks of their own, and on AMD processors, where the direct handoff has never run?
And at the full count, do the cheaper system calls, the loading stage and the heap's room keep the storm from taking the cluster down? The sizes are the same as before.
