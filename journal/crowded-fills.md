# Fills on a crowded node, and sweeps over a real link

2027-01-10. Status: in use.

In [the hundredth](hundredth.md), unasked fills undid each other, a far collection took up to 40 s, and faults came one by one.
A crowded node now fills only guests that use much of their memory, and prices a far sweep by its measured link. A store server asks its disk for all of a read at once.
On three real servers, the images written fell by a third to three quarters, and a far guest is swept within 1,100 faults, where it took up to 4,000. **The p99 was still 6 s at best.**

    go test ./internal/lab/sim -run FilledOnly
    go test ./internal/storage/store/replica -run '^$' -bench FirstRead
    sudo journal/crowded-fills/rig.sh DIR up '{"active": 15, "cold": 0, "actor_scale": 0.3, "rate": 1.0, "node_memory_bytes": 1000000000}'
    sudo journal/crowded-fills/rig.sh DIR load torpor steady=100s && python3 journal/crowded-fills/summary.py DIR/out

## The question for real machines

This was written before the run. On one machine a link's floor sank for good, and no far guest was swept afterwards. But that machine's
processors were swamped, which may be all that made its reads late. And its disk holds only 15 actors of a third of the real size.

**On real links and disks, with 27 actors of 1.4 GB for each worker, what keeps a collecting guest from its sweep: the floor, the queue or the RAM?
Do the new rules end that and the fills, and how far is a far fault from a round trip and a read of the disk?**

Three servers, four stores, three members and a client are the fewest that keep the hundredth's ratios.

## The loads

Each load began with restarted nodes, and lasted 180 or 220 s. Those from the third on had the same 295 arrivals, and the checker's clients beside them.
None had the rule that sends an actor home. No answer was wrong, but we did not audit every byte. It took 24 core-hours.
Times are in ms, and a p99 is the fourth worst request. The last four columns are for one request, from the nodes' counters.

| load | build | most stolen from a server | p50; p90; p99 | the slowest far guest of Node.js | fills | MB of images written; loaded | MB loaded ahead | the nodes' processor time |
|---|---|---|---|---|---|---|---|---|
| 1 | old | 8% | 657; 2,550; 9,259 | 17,696 | 0.49 | 102; 149 | 211 | 1,520 |
| 2 | new, with the old server | 5% | 867; 2,928; 6,218 | 9,206 | 0.14 | 33; 39 | 96 | 1,080 |
| 3 | new, with the old server | 2% | 701; 2,574; 5,814 | 3,531 | 0.16 | 42; 54 | 95 | 1,210 |
| 4 | **new** | 4% | 797; 2,961; 9,472 | 6,681 | 0.21 | 51; 64 | 117 | 1,460 |
| 5 | new, with no regions | 10% | 1,003; 3,303; 7,146 | 4,838 | 0.19 | 43; 42 | 106 | 1,500 |
| 6 | old | 16% | 1,081; 8,016; 19,597 | 25,182 | 0.31 | 73; 80 | 156 | 1,860 |
| 7 | **new** | 47% | 1,204; 12,431; **5 unserved** | **40,013** | 0.17 | 46; 40 | 101 | 1,380 |
| 8 | old | 48% | 1,794; 16,695; 55,616, and 1 unserved | 32,312 | lost | lost | lost | lost |
| 9 | **new** | 52% | 1,648; 7,450; 26,416 | 7,246 | 0.14 | 26; 23 | 91 | 1,370 |

**The counts show the gain, and the times only suggest it.** From the sixth load on, one server's host took much of its time, and nearly all of the slowest requests were there.
No old load with these arrivals had quiet hosts. The second load had twice the first's requests for Node.js, and a third fewer that were near.
The slowest requests of the quiet loads waited for a node's one worker, or shared it with a far collection.

## Fills

By the policy's own figures, a fill of 400 MB costs 2.4 s of a processor, and its parking half a second more. It spares a Python request about 150 ms of faults. So it pays only if the guest then stays in RAM for many requests.

| rule for an unasked fill, once guests hold half of the RAM | the simulator's p50; p99 with 3.3 GiB | 8 GiB | 32 GiB |
|---|---|---|---|
| as before | 291; 1,168 | 116; 1,161 | 63; 378 |
| never, at any size ([earlier figures](grants.md#what-the-simulator-found)) | 95; 377 | 84; 364 | 79; 326 |
| [its kind has held a third of its memory](grants/crowded-fills.patch), after any wake | 173; 835 | 119; 1,161 | 63; 352 |
| **its kind has used a quarter in one wake from packs, or it has touched half itself** | 96; 384 | 89; 386 | 69; 336 |

We think that the third rule fed itself: a guest that wakes from a whole image holds all of it, and so seems to need it. Only wakes from an actor's own packs now count.
We did not build a rule that goes by the time that guests have stalled, since a busy node would then fill more.

We traced the rule in the seventh load. A Python wake held 58 to 120 MiB, and 217 of 247 decisions for Python were against a fill. Every Node.js guest was filled, as we meant.
**One swept Python guest made its kind look heavy for seven wakes,** which explains 21 of the other 30.

Nine real workspaces on two workers, with RAM for half of them, lost nothing. These runs took turns on a shared machine, with 86 to 109 requests each.

| added time: p50; p90; worst | first run | second run |
|---|---|---|
| old | 164; 1,354; 2,251 | 194; 1,289; 2,743 |
| new | 107; 850; 2,030 | 36; 556; 1,337 |

We did not count their fills, nor run a crowd with RAM for all. A node whose guests hold under half of its RAM decides as it did.

## Far sweeps

[A trace](crowded-fills/trace.patch) found three things between a far guest and its sweep.

| | on one swamped machine | on real links | now |
|---|---|---|---|
| A far sweep was priced at four times a near one, in faults | not reached | **Sweeps began after up to 3,984 faults** | The price is its bytes, over what the link carries during one fault, and no less than a near sweep's |
| One read of over 200 ms sank the link's floor, and a sunk floor forbade sweeps | It stayed at 96 KiB for a minute, and a guest passed 4,353 faults | The floor was sunk at up to 17% of an old node's checks, and 59% of a new one's | It counts only while the measured rate is under 50 MB/s |
| Any queued fill or compaction forbade sweeps | seen | at 1 to 11% of an old node's checks | Only a wake that waits counts |

A link with no room now only puts a sweep off, until the faults have cost as much as all of it. The latest sweep of any new load began after 1,091 faults.
A lack of RAM held a sweep back three times in nine loads. We left that rule alone.

**We guessed wrong twice.** We blamed the link's admission, but on real links it was mostly the price. The factor of four had been measured with no delay, where a far fault is as cheap as a near one.
And the 23,000 s of waiting were no sign of a full link: a fill or a prefetch queues 48 reads at once, and each one's wait is counted.

A sweep still begins only after a third of its cost in faults, or up to all of it for an actor with light requests. So a guest that needs everything can take twice a sweep's time.

## Faults

The roofline of a far fault was a round trip of 1.9 to 2.8 ms, and a read of 0.25 to 1.4. A Python request picks 77 runs and 50 files at random, one after another.
So it needs 270 to 530 ms far from its packs, whatever we do. Its guest took 660 to 700 far and 180 to 220 near, at the median of the quiet loads.
The hundredth's 73 reads of files for 50 files leave little to gain by reading an inode with its blocks, and we did not build that.

SeaweedFS read a needle's header, then its trailer, and then each range. Patch 0060 tells the kernel of all of them first. These are three runs of `BenchmarkFirstRead` in turn, on a shared machine.

| a cold read, ms | before | after |
|---|---|---|
| 64 KiB, as for a fault | 2.77, 2.17, 2.37 | 1.64, 1.64, 1.97 |
| 24 ranges of 17 KiB, as for a prefetch | 8.0, 7.3, 5.2 | 3.9, 4.2, 3.5 |

**The real loads do not show that gain.** A fault's moving average on the link wandered between 2 and 12 ms with either server, which is about twice the roofline. We did not find the rest.
To read no [regions](remote-wakes.md#a-fault-reads-its-region) did not help either: a far Python guest then took 827.

## What is left

- The reads of files grew from 189 to about 400 for a request as the actors aged. A fill reads again every file of 16 earlier periods, which is in vain for a guest that picks them at random.
- The surest cure for a far fault is not to be far.
