# What is late on a starved cluster

2027-01-10. Status: measured; nothing was changed.

We meant to keep processor time for routers and heartbeats, as the cure for [NEW-690](bugs/NEW-690.md). **They have it already.**
In these runs of `ladder` no refusal came more than 0.45 s after its wait. What comes near the limit of 55 s is a request that has been delivered.
Favouring the guests may shorten the first such requests, but the runs are too few and too noisy to show it, and later ones still took 44 s. So no such change is in use.

    python3 journal/late-guests/sample.py CPU_CGROUP_OF_THE_TEST
    python3 journal/late-guests/probe.py cluster.json 20
    python3 journal/late-guests/calls.py history.jsonl

## The runs

Each row is one run of `TestStarvedScenarios/ladder` or `TestScenarios/ladder`, with seed 1, in the order in which they ran. All passed, so **no failure was reproduced**: the nearest took 52.9 s.
The cluster had four cores, in a cgroup that weighed 32 threads. A whole suite shared those cores for most of the time, at loads of 35 to 230, so runs of one build differ widely.

A call's time leaves out how long it was held before delivery. A thread's wait is the mean for each turn on a processor, from `schedstat`, over about a minute after the first 10 s.

| scenario | build | latest refusal, s | `/healthz`, worst, ms | calls, p99 and worst, s | a guest's thread waits, µs | a node's, µs | guests' part of the time | nodes' part |
|---|---|---|---|---|---|---|---|---|
| plain | unchanged | 0.09 | 109 | 13.5, 22.0 | 517 | 356 | 19% | 65% |
| plain | matched share | 0.10 | 45 | 14.5, 23.3 | 238 | 447 | 18% | 66% |
| starved | unchanged | 0.36 | 192 | 29.8, 52.7 | 685 | 1,220 | 12% | 29% |
| starved | matched share | 0.33 | 113 | 20.3, 26.7 | 347 | 1,392 | 10% | 33% |
| starved | matched share, short slices | 0.39 | 190 | 19.3, 33.8 | 307 | 1,422 | 11% | 31% |
| starved | unchanged | 0.36 | 180 | 12.5, 29.9 | 344 | 1,416 | 10% | 35% |
| starved | matched share | 0.37 | 156 | 16.0, 27.8 | 298 | 1,412 | 11% | 34% |
| starved | always heavy | 0.34 | 241 | 25.4, 42.1 | 271 | 1,725 | 11% | 33% |
| starved | unchanged | 0.36 | 234 | 20.9, 52.9 | 809 | 1,220 | 11% | 32% |
| starved | saved share | 0.43 | 195 | 16.3, 44.3 | 231 | 1,710 | 11% | 33% |
| starved | saved share | 0.45 | 390 | 14.9, 27.0 | 243 | 1,645 | 11% | 33% |

`/healthz` was asked for 12 or 20 s of each run. In the starved runs we read `torpor_lease_age_seconds` about every 3 s. It never passed 1 s, of a lease of 5.

## Where the time goes

**The nodes use three times as much processor time as their guests.** In a profile of 12 s of the plain run, the cut of memory (`saveBlock`) was 22% of the nodes' time, and `encodePages` 17%.
Writing and reading spilled pages, mostly within those two, were 8 and 12%. Loading pieces was 7%. A cut reads and sums every page that is present, and a guest of 280 MiB is saved every 2 s.

**Guests mostly are not waiting for a processor.** Even at a fixed weight of 33 they took only 11%. In 25 s of samples, most were asleep or stopped, and some waited for a fault for seconds on end.
These are the nodes' own sums over the five first starved runs, in seconds. They overlap, and count work outside calls too.

| all answered calls, after delivery | stopped guests that waited for a turn | faults of memory | cuts |
|---|---|---|---|
| 640 to 970 | 200 to 450 | 70 to 150 | 95 to 150 |

Those runs preempted a guest 540 to 1,130 times, for 390 to 650 answers.

**The first 10 s are an exception.** A dozen guests wake from their template at once, and grow to twice their ballast. They then ran for 5 to 7 s, about their least share, and their threads waited for 200 to 250 s.
In each of those five runs the worst call was sent in that time. Such calls ended one after another on each node: after 29, 40 and 52 s on one, and after 11, 16 and 22 s in the plain run. That fits turns in RAM, [KB-27](bugs/KB-27.md).

## Wrong guesses

| guess | finding |
|---|---|
| Routers wait in Go's scheduler, behind saves and the pager | In a trace of 8 s of one starved node, a goroutine that could run waited 1.3 ms, as a mean of 19,851. |
| Refusals wait for a lock | In that trace the contended mutexes were those of `fetch`, the pager and the cache. `Node.mu` was not among the first 19 callers. |
| Guests in the idle class hold what the node waits for | Not measured by itself. If so, it made no refusal late. |
| The least share is why guests are slow | Only in the first seconds. See the options. |

## Options

| option | by itself | verdict |
|---|---|---|
| [A matched share](late-guests/matched-share.patch): guests are owed as much time as their node uses | Guests' waits halved in two pairs of runs, and fell by 13% in the third. The worst call halved in one pair, and was level in two. | Not shown to help. The first starved pair alone would have convinced us. |
| [Short slices](late-guests/slices.py): 100 µs for every thread of a guest, so that it preempts sooner | 307 µs, against 298 and 347 without. | No gain. |
| Always heavy: a weight of 33, whatever the guests have had | They ran for 9 s of the first 10 in place of 7. The worst call of that time took 28 s, and a later one 42. | Not shown to help, and it brings [NEW-665](bugs/NEW-665.md) back. It is about the most that any rule for the share can give. |
| [A saved share](late-guests/saved-share.patch): an idle node's guests save up 30 s of it | They ran for 9 s of the first 10. The worst call of that time took 22 and 27 s, and a later one 44. | The best lead, with two runs. Busy guests could then outweigh ordinary programs for seconds, where today it is 100 ms. |

The worst call of the first 10 s took 52.7, 29.9 and 52.9 s unchanged, and 22 to 34 s in all six starved runs that favoured guests. So a greater share may take the first calls away from the limit.
It does not bound the later ones. The saved share's patch has no test, and `TestAGroupIsHeavyOnlyUntilItHasItsShare` was not run with it.

## What should come next

No weight makes processor time, and these four cores lack it. So the node must do less for each guest, and let fewer in.

1. Admit a guest by the size that it can reach, so that a request waits before delivery, where it can be refused in time or go elsewhere.
2. Do not preempt equal requests in turn, and let a guest that waits for faults hold no worker.
3. Have a cut read only the pages that were written, and keep pages that will be uploaded at once from spilling first.

Try the saved share again beside these, and measure what it costs an ordinary program. Judge each by the worst call after delivery, in at least three runs on cores that nothing else uses.

## What this does not show

The late refusals on record came at loads of 300 to 400, beside seven other clusters, and we did not play that. Nor did we run `crash-in-move`, `all-leases` or cgroup v2.
[KB-53](bugs/KB-53.md) is a guest's slow start, and [KB-61](bugs/KB-61.md) is counted in a guest's own time. By their entries, time for the node would cure neither. We ran neither test.
