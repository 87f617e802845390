# Benchmarks that tell the truth

2027-01-10. Status: in use.

The benchmarks rewarded stopping a guest, mixed first wakes with the others, and took the machine's mood for our tail.
A hold now counts only while its guest runs, each result has its floor, and added time is taken against a twin that never sleeps.
Several figures got worse, and none can be compared with an earlier one.

    sudo journal/true-benchmarks/run.sh 'thrash --short' 'full --short --node'

## The problem

For two rounds we steered by figures that were wrong in ways we could have seen. Times are in ms.

| what misled | how we knew |
|---|---|
| A hold went by the clock, so it passed while its guest was stopped. That rewarded time slicing. | At 100% load, three runs of `thrash` answered 7.8 to 8.1 requests a second, on workers that can serve 7.5. One had a p99 of 451, under its floor of 900. |
| The short `thrash` measured only first wakes. | It had 120 actors, and its steps up to 75% had 97 requests. A first wake has 87 faults in place of 20, and reserves 66 MiB to use 38. |
| The published storm woke 40 actors in 4 s. | With free wakes, its bystanders' p99 is 630 to 820. So its target of 500 could not be met. The true storm's floor is 75. |
| `--node` seemed to have become three times slower. | V8 sets each limit of its heap from the last collection, so a race in the guest's first second decides whether a run has full collections. None of 16 actors drew them in one build, and 8 of 22 in the other. |
| A workspace's added time was taken against a median from minutes before. | Actors that had never slept had the same tail as those that had. |
| A p99 was often the worst of 16 to 100 requests. | Nine runs of one step of `thrash` gave 379 to 2,108. |

## A hold

| option | outcome |
|---|---|
| The thread's CPU clock | Not tried. gVisor advances it in ticks of 10 ms, and by its own view of who runs, which knows nothing of the host's scheduler. |
| A fixed count of steps | Not tried. A hold's length would then vary with the machine, and the floor with it. |
| Leave out each gap of over 5 ms between two readings of the clock | The first prototype. It counts a rival's time slice of 3 ms as the guest's own. |
| **Count no step for more than 1 ms** | Chosen. A stop gains a guest at most 1 ms, and the loop ends however slow the machine is. |

In the test, a guest is stopped for four fifths of the time. With the old hold it ran for 63 ms of the 200 that it was asked for.
What the hold loses is reported as `stalled`. In one run of `thrash --short` on a quiet machine, that was 224 for each request at 75% and 607 at 90%, all of which the old hold hid.

## The floor

The floor plays the run's own arrivals on ideal workers. We pool the workers and serve in the order of arrival, with a storm giving way at once.
A prototype also modelled nodes, patience and slices. Those are Torpor's choices, and a floor that moves with the scheduler cannot judge it.
The price is that this floor is no strict bound: a scheduler that favours short requests can beat it.

The warm time comes from one more actor, which is deleted before the load. To use one of the crowd would mean reading all of its data, which spoils its working set. One actor of 120 is nearly the p99.

## The twin

| question | options | chosen |
|---|---|---|
| Where it lives | In the measured cluster it takes a worker and RAM, is saved every 10 s, and is in the counters of bytes and CPU time. | A cluster of its own, of the same build. |
| When it runs | At the same moment, each slows the other on a small machine, and that flatters the difference. | Just after the answer, or after the pause if there is one. |
| How many, in `full` | One for each actor doubles the disk and the RAM. A request's cost does not depend on the last one. | One for each scale. |
| How many, in `workspace` | One for each kind would be 36 times as hot, and `make` rebuilds only after an edit. A fork loads its pages lazily, so it would pay for faults. | One for each actor that the traffic uses, started from nothing. |

In a small crowd on a shared machine, the medians from the start were 934 for `rg` and 557 for the tests. The twins took 179 and 158 for those tools' slowest requests.
Against those medians the two requests added -482 and -130, and against their twins 273 and 270. The old ruler capped each median by that of two actors which started alone, and the twin replaces that too.

**A wrong guess:** we first required a twin's answers to say `Torpor-Woke-From: running`. A guest that is held awake but blocked gives up its worker, and then says `memory`. So we ask for its state as well.

## The Node heap

The fill ends with a full collection, and every fifth request makes one. Each guest's seed shifts its collections, or all six would collect in the same round.

**A wrong guess:** we kept three wakes a second. With collections, a wake fetches 229 MiB on average, and an actor's cycle outlasts the 2 s between its requests.
On 32 quiet cores, 300 wakes then had a p50 of 2,775 and a p99 of 9,351, with collections or without. That is a queue that grows with the run, and not a wake's time.
So `--node` now makes two a second. **That Torpor cannot serve three is a finding, and `--rate 3` shows it.**

## Thrash and the storm

The first lap is played at 75%, and its requests end before the steps begin. In that same run of `thrash --short`, its p50 was 2,181, and that of the step of 75% was 422.
Steps above 100% last 20 s and need no p99: their queue grows without end, so only their goodput says anything. The simulator keeps its six steps, since its tests' limits rest on them.

A storm's bystanders used to be all the active actors' requests, half of which came before or after it. Now only those of its minute count.

## A spoiled run

A probe appends 512 bytes and syncs, five times a second. On a quiet machine its slowest sync in a phase was 5 to 21, and the stalls that spoiled earlier runs took up to 1,400. So the report warns from 250.
A steal of 11% came with a p50 nearly three times the usual, and quiet runs have 0.1%. So it warns from 2%. Both limits are judgements, and the figures are always printed.

## Short forms

Filling and comparing every byte cost more than measuring. With 20,000 files, one actor of `full --node` took 40 s to fill and 33 s to compare. So the short form has 2,000 files, and all of its memory.
The crowds keep each node's shape, with four workers and 108 actors, and have fewer nodes. With fewer workers on a node, its RAM would hold hardly more than the sandboxes that run.

A short `workspace` and a short `storm` have no p99. Three hundred tools take about ten minutes, and 300 bystanders in a minute need 13 workers.

On four cores of a shared machine, `idle --short` took 156 s, `forks --short` 219, and `workspace --short` 204 with 30 wakes, which we then cut to 20.
On 32 quiet cores `thrash --short` took 239 s, of which about 45 were the wait for its queue to empty. So it misses the aim of three minutes until 90% is served without a queue.

## Idle sandboxes, and forks

These are single runs on those four cores, and only show that the benchmarks see what we had seen by hand.

| what | result |
|---|---|
| each of 200 sandboxes that poll | 0.014 of a core, 5.9 turns a second, 4.3 saves a minute, 25 MiB. The cores were full, so they polled late |
| each of 6 that poll, just after their start | 0.027 of a core, and 9.8 turns a second |
| each of 3 idle agents, 15 s after a turn | 0.019 of a core, 0.2 turns a second, 142 MiB |
| an idle fork, 3 s after its command; 15 s after it, in two runs | 232 MiB; 407 and 459 |

pi has hardly any timers while it waits for a prompt, so it is an easy idle agent. One that draws a terminal takes 7 turns a second, and the sandboxes that poll stand for it.

We first gave all forks their edit at once. Of 40, 34 got no answer within a minute, so their isolation went unchecked. They now get it a few at a time.

**A weakness that stays:** the cluster's CPU time is summed from `/proc`, which is no snapshot. In one burst of forks it fell between two readings, probably because a large sandbox was being reaped. The report then shows none.

## The first version

d3ad3e5 has no `--deny-egress`, so the benchmark gives that flag only to a program whose help lists it. With that, `full` and `storm` ran against it, and every answer was right.
