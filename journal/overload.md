# Thrash: a worker should compute, and not wait for pages

2027-01-10. Status: in use. [A later entry](grants.md) has the line and the queue for RAM.

A wake held its worker for 110 to 140 ms of restore and faults, so `thrash` was saturated at about 80% of its load. Slices then made equal requests all end late.
A wake from packs now loads before it has a worker, RAM is reserved by what such a wake uses, and four smaller rules stop work that gained nothing.
With two cores for each worker, the worst request at 90% fell from about 2.5 s to between 190 and 350 ms in quiet runs. With one core for each, little changed. A storm's bystanders still miss their target.

    git apply journal/overload/trials.patch && sudo taskset -c 0-5 journal/overload/rig.sh thrash:0.75:9:0:lap thrash:0.9:15:0:{old,all}

## How we measured

One node had three workers, six virtual cores, and 174 MiB for its guests. It had 40 active actors of `thrash`'s shape, of about 26 MiB each when awake.
[trials.patch](overload/trials.patch) switches each change off while the cluster runs, so "old" is the same program with all of these off. Every answer was checked, and none was wrong.

**These runs are short, and the machine was shared.** A step has 40 to 90 requests, so we give its worst and no p99. Others wrote up to 730 MB/s to the disk, and the host took up to 10% of the time.
A star marks a run that we saw either of those in. [results.txt](overload/results.txt) has every run. Its word "nokeep" belongs to a design that lost. Wakes themselves were being made quicker meanwhile, so compare neighbours only. Times are in ms.

## The limit

A request computes for 525 ms, so three workers answer 5.7 a second at most. A wake adds 30 ms of restore, and 50 to 70 of faults beside the guest's work.
On a worker, that leaves 4.7 a second, which is what we measured, and 90% of the load is 5.4. No rule for the queue can serve that. With the wake off the worker, the least latency is the wake's own 110 to 140.

| a request at 90%, as means | queue | restore | work and faults | stopped, or without a processor |
|---|---|---|---|---|
| old | 1,040 | 31 | 99 | 502 |
| new | 5 | 34 | 85 | 18 |

## The result

| step | old, p50 / worst | new, p50 / worst |
|---|---|---|
| first wakes at 75% | 2,060 / 3,962 | 129 / 149; 215 / 644 |
| 75% | 172 / 416; 163 / 353 | 114 / 170; 150 / 440\* |
| 90% | 1,215 / 2,337; 1,777 / 2,744 | 135 / 191; 145 / 208; 146 / 353; 168 / 285 |
| 90%, in minutes of steal and of a busy disk | not run | 1,003 / 2,118\*; 488 / 1,292\* |
| 150%, answers a second, of 5.7 | 4.29\* | 5.62; 5.71 |
| 75%, with one core for each worker | 1,992 / 3,412 | 1,519 / 2,391 |
| 150% with one core for each, answers a second | 3.8 | 3.8 |

**The gain needs spare cores.** A cycle takes about 790 ms of processor time with its hold, so three cores serve 3.8 a second, whatever the order.

## Each change by itself

| change | at 90%, alone: worst; answers a second | at 90%, all the others without it | what else |
|---|---|---|---|
| none | 2,744; 4.62 | | |
| loading as a stage | 2,553; 4.85 | **3,312; 4.58** | |
| long slices among long requests | 2,965; 4.62 | 142; 5.42 | A guest stood still for 21 in place of 502 |
| the idle class only while cores are short | 2,193; 4.77 | 226; 5.42 | A guest lost its processor for 15 to 18 in place of 40 |
| RAM by what a wake from packs uses | not run | not run | Without it, first wakes had 4,487 / 6,457\* |
| no fill or parking in vain | not run | not run | See below |

**No change is enough by itself.** We had expected the stage to be. But slices let more guests into RAM, and the stage then has none. Once there is no queue, the rule for slices does nothing.

### Loading

A loading wake keeps its place in the line, and takes a worker if one is free. So a quiet node behaves as before, and under load the wait for a worker hides behind the wake.
An earlier prototype never gave a loading wake a worker, and had to decide by the clock when it had loaded. We go by the guest's processor time, since a delivery can wait for the registry with no fault.

Loading ends after 15 ms of computing with no miss, or after 60 in all. In 30 wakes at 150% it ended after 47 to 65 ms of computing, and 64 to 149 by the clock.
A goroutine of its own stops the guest, because the actor's may be waiting for the registry. That watch is no hard limit: a node that gets no processor for over 40 ms is late with it.

We got three things wrong at first.

- A wake that had loaded kept the age of its request. Under overload it went before every preempted guest, and some of those stood still for 7 s.
- A guest that the watch had just stopped was taken for blocked. It then counted as urgent, and cut another's slice short. With both mended, and no parking in vain, a request at 150% stood still for 317 in place of 1,184.
- A wake loaded while an idle actor gave up its worker. That hid 2 ms, and a short request could end first and leave its actor asleep beside a free worker.

### Slices

| option | verdict |
|---|---|
| A first slice of 1 s for all | [It lost before](crowd-tail.md): a short request waits that long behind a build |
| An index over the node's recent lengths, as Gittins's | Not built. A rare short request would wait as if it were like the others |
| **A waiter waits for twice the least that it is likely to need** | Chosen. One short request among the template's last 12 brings back the slice of 100 ms |

### Fills and parking

With 200 MiB more, an actor passed the test for a fill. A cluster parked 42 and filled 4 within a minute, though it had no room to keep them until their next requests.
A node now counts the sandboxes that arrived during an actor's last sleep. If so many would fill half of its RAM even when parked, that actor is neither filled nor lowered.
Two runs then parked none. The one pair at 90% had 360 / 1,013 with the rule and 369 / 3,176 without, in a noisy minute, so the gain in time is not shown. We did not run the crowd of workspaces.

We did not learn this from the fates of parked guests, which needs a new trial every so often. Nor did we raise the stall that a fill must spare, since idle processors are free to a node that has the RAM.

## Storms

Twenty cold actors woke within 5 s, beside 30 bystanders' requests. That saturates the workers. A cell has the bystanders' worst, and then the storm's.

| traffic | old | new | new, and [RAM kept for bystanders](overload/kept-ram.patch) |
|---|---|---|---|
| seed 2 | 941; 3,430 | 1,372; 3,533, and 701; 2,734, and 851; 2,011 | 496; 2,014, and 418; 2,577 |
| seed 3 | 692; 1,889 | 439; 996, and 401; 939, and 583; 1,141 | 605; 1,484, and 568; 937 |
| seed 4 | 3,214; 9,823\*, and 2,430; 8,433\* | 1,288; 5,345 | 1,334; 5,447, and 1,546; 5,520 |

A lighter storm gave the bystanders 582 before, and 245 after. We did not compute these runs' floors, nor play a saturated store.
**The slowest bystanders wait in the queue before their wakes, for 230 to 850.** They need no worker for that, so we take it for RAM: the node holds six guests, and a preempted one of the storm keeps its part.
To keep room for two of them helped one seed of three, so it is not in use. Its first form also held them behind a wake of the storm that was owed a turn.

## Other workloads

**Three nodes of one worker** shared the six cores with their servers, at 75%. The old rules gave 1,113 / 5,303, and the new 360 / 1,237 and 509 / 1,352.
A request that may move loads here only if a long request is about to end. Without that rule, it never does, and the runs gave 425 / 1,088 and 627 / 2,390. That is a weak sign in its favour.

**`agents`** ran once beside fb5f72e0, with 8 agents on one worker and three cores each. The new program had other changes too, and a phase had only five or six turns.

| phase | a turn beyond its script at p90, old and new, s | a word's lag at p99, old and new |
|---|---|---|
| shared | 0.82, 0.54 | 414, 425 |
| long tools | 1.07, 0.95 | 474, 472 |

One run of `TestStarvedScenarios/ladder` had a worst call of 22 s after delivery, against [30 to 53](late-guests.md). That is one run, with quicker wakes and saves too.

## What stands in the way

1. **RAM on a small node.** A node of 576 MiB sets aside 450 for itself, and held 208. Its guests get the least that they can, and each wake waits for another's save and close: 65 ms at best.
2. **Processor time,** wherever a worker has less than 1.5 cores.
3. **The disk.** When others' writes took its reads from 0.4 to 4 ms, loading took 390, and the stage of two was too small.
4. **Admission by the size that a guest can reach is not built.** To reserve a template's limit for its first wakes would let in only one or two on a small node, until one has answered. Its first request may be long.

The simulator does not model loading or lengths. `TestTheLineAndTheStageKeepTheirBounds` has the first bounds for a new table: workers, the stage, RAM, and the wait of a request. It has no growth and no failing saves.
Only a wake from the actor's own packs is staged, and none from an image or a warm template.
