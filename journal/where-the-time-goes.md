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

**The tail moved at both sizes, and neither meets 500 ms.** Each load was played once.

### The real size

Both builds ran on the same eight servers, the new one (af1b5d9d) first. These hosts were busier than the first run's, and stole 4 to 12% of the time.

| ms | `--scatter`, fb5f72e0 | new | `--node`, fb5f72e0 | new |
|---|---|---|---|---|
| **p50; p90; p99** | 464; 1,077; 6,624 | **417; 690; 1,001** | 906; 2,139; 4,490 | **493; 728; 1,100** |
| the limit | 90 | 90 | 135; 305 with a collection | 135; 305 |
| first wakes: p50; worst | 1,036; 3,016 | 521; 1,295 | 1,920; 2,766 | 671; 1,480 |
| a typical wake; the slowest 1%: before the guest | 88; 186 | 109; 229 | 132; 284 | 83; 79 |
| the guest's work and faults | 361; 4,520 | 291; 883 | 746; 5,166 | 393; 1,172 |
| the gate, hops and retries | 19; 4,709 | 19; 24 | 30; 5,415 | 18; 18 |
| faults of memory; of files | 1,222; 145 | 133; 139 | 838; 144 | 65; 133 |
| MB fetched | 57 | 471 | 197 | 479 |
| a pause, p50 | 233 | 309 | 524 | 469 |
| the servers' time: computing; stolen; idle | 11%; 6%; 83% | 16%; 8%; 74% | 22%; 12%; 65% | 23%; 4%; 72% |
| seconds to read every byte of the 12 | over 112 | 32 | 70 | 38 |

**The old build did better than either on the first run's quieter hosts,** with a p99 of 625 for `--scatter`. So a sweep is surer than 1,200 faults on a disturbed machine, and these runs do not show that it is quicker on a calm one.
Our time limit cut the old build's audit of `--scatter` short by three actors. No answer was wrong.

### The full count

This was commit aaff312d. **Its machines were of a newer model than the first run's** (family 25, model 17 against 1), though their hosts stole more. So the code's part of the gain is not known.

| ms | steady, 432 a second | steady, 720 | the storm's bystanders | the storm |
|---|---|---|---|---|
| unserved | 0 | 0 | 0 | 0 |
| **p50; p99** | 134; 1,200 | 199; 2,076 | 426; 6,052 | 1,007; 21,018 |
| the same before | 144; 1,227 | 347; 3,708 | 3,747; 23,570 | 25,878; never |
| servers' own p99: half, 90%, last | 967; 1,932; 11,520 | 1,891; 2,803; 5,447 | 5,681; 9,324; 19,001 | 16,789; 25,412; 51,105 |
| a typical request; the slowest 1%: in a queue | 19; 315 | 28; 340 | 59; 1,902 | 146; 476 |
| the registry and the restore | 26; 106 | 49; 55 | 79; 171 | 137; 241 |
| the guest's work and faults | 35; 135 | 52; 89 | 108; 285 | 248; 2,379 |
| stalled in its hold | 29; **1,333** | 48; **3,116** | 149; **5,640** | 438; **22,738** |
| the gate, hops and retries | 25; 236 | 23; 61 | 33; 1,133 | 45; 104 |
| the better 90% of the servers: sandboxes; the node; the store | 33%; 8%; 5% | 48%; 12%; 3% | 55%; 18%; 4% | |
| the tunnel; stolen; idle | 2%; 12%; 40% | 2%; 8%; 27% | 3%; 7%; 12% | |
| the disk is busy; some task waits for a processor | 15%; 20% | 7%; 35% | 9%; 58% | |

The servers gave their last answers of the storm after 61, 68 and 93 s (half, 90%, last), against 97, 103 and 125. The clients had filled after 236, 247 and 247 s, which is slower than before, and audited after 89, 103 and 103.
Go's collector took 13% of the node's time, from 25%, for 60 MB more of heap. The two nodes whose counters we read had made no sweep.

At 432 a second we also stalled one server for 15 s, and lost another. Their actors waited up to 4.6 s, four requests were `interrupted`, and other actors' p99 was 967 and 903.
**None of 384,745 answers was wrong, every byte was right, and the checker had no objection to either load.** There were 22 rollbacks. The runs cost 21 and 258 core-hours.

## What stands in the way

| | the measurement | the lead |
|---|---|---|
| Long requests share a server's cores while others idle | The stall in the hold is 63 to 88% of the slowest 1%'s time, with 12 to 40% of all cores idle | A node that is short of processors should decline wakes. With two workers for each core, no rule within one node can do it |
| A storm's guests starve | Their slowest 1% stood still for 23 s, in holds of 3 s | The idle class has no floor |
| A sweep takes 290 to 390 ms on idle machines | It fetches 475 MB, and the disk is busy for 8% of the time | Fetch less, or begin during the queue, the lease and the restore, which take 80 to 110 ms first |
| Files are still read one by one | 135 faults of files in each real-size wake | Read a request's cold files together |
| Nodes take servers for silent under load | 67,000 such lines in the second run's logs | We have not looked at what each costs |
