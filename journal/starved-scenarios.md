# Scenarios on a starved cluster

2027-01-08. Status: in use.

An overloaded suite found three bugs by accident, and was then made lighter.
`ladder`, `crash-in-move` and `all-leases` are now also played beside a neighbour that takes half of their four processors.
A wrong result fails them, and lateness is the open bug NEW-690. Each keeps four cores busy for two to five minutes.

    go test ./test/faults -run TestStarvedScenarios

## The problem

[NEW-421](bugs/NEW-421.md), [NEW-630](bugs/NEW-630.md) and [NEW-631](bugs/NEW-631.md) showed in [two overloads](steady-tests.md).
In one, the host kept half of the processors' time, so each cluster had two cores. In the other, other clusters' servers went ahead of every cluster's guests.
The suite then ran fewer clusters at once, and [its queue](test-queue.md) now keeps clusters apart altogether. So nothing tried a starved cluster any more.

## Options

Only the last was run.

| option | drawback |
|---|---|
| Overload the whole suite again | How hard it is depends on the machine, and it fails tests that are not about starving. |
| A quota of two cores | Weights count only between threads that want the same processor. So the guests would not be outweighed, and that was the cause of NEW-421. |
| Four processors, shared with a neighbour that weighs as much as another cluster's servers | The neighbour burns two cores. |

The neighbour spins only while the faults are played. The last audit of every actor, the check of the store and the cluster's stop come after it, and have no excuse.
Otherwise an actor that is lost for good would pass for a late one. The clients get a weight of their own, so they keep up their load.

These count as lateness: a request that hangs, or is delivered or refused late, a save that is late, and a wait for a fault or for recovery that runs out.
Everything else fails the test, such as a rollback in `ladder` or `all-leases`, a broken order, or a run with too few answers or faults.
If a wait runs out before the first fault, the neighbour leaves, and the faults are then played with no excuse. [That has happened](steady-tests.md#a-starved-run-with-no-fault).

## Is it as hard?

Each row is one run, with seed 1, on a machine of 32 cores that also did other work.

| scenario | the neighbour took | seconds | what showed |
|---|---|---|---|
| `all-leases` | 1.9 of 4 processors | 93 | One answer came 1.1 s after its wait. |
| `ladder` | 1.7 of 4 processors | 229 | Three requests had no answer after 47 to 55 s, two of them before any fault. One actor's save was late. |
| `crash-in-move` | 1.9 of 4 processors | 315 | Three requests timed out. The crash at a prefetch did not come about, even when it was arranged. |

So the cluster has about two cores, and the hangs are those that NEW-421 describes. No result was wrong.

## What it leaves

A wait that runs out ends the scenario's faults, so that run of `crash-in-move` never reached its crash at a fill. The plain scenario still demands all three crashes.
The disk is not starved on purpose, though the overloads did that too.

## A crash at a fill that came only by chance

The starved `crash-in-move` failed in two runs of the suite. Its set-up timed out, so its faults were played again with no neighbour and no excuse.
The crash at a fill then did not come in 90 s, and the nodes had finished fewer than the 16 fills that allow it to be arranged.
The plain scenario, confined to four cores, failed in that way too. So the neighbour was not the cause.

**The load saturates four cores, and then its hints move nothing.** A guest grows to about 280 MiB, and a node has room for 474, so the actors take turns in RAM.
Two requests in five were refused, and nearly every actor had one queued. A hint is void while its actor has a request, and no fill begins while a wake waits for RAM.
Both rules are right. In 200 s three nodes took 81 hints, started 8 guests and finished 12 fills.

**We had guessed at a regression,** from held sleepers, local placement or patched pages. We found none. The build of 444f6270 was as saturated on the same machine:
in 80 s it refused 419 requests, answered 331, took 35 hints and finished 4 fills. The nodes' profile is flat. Reading packs is about 15% of it, making patches 3%, and reading spilled pages 8%.

| option | verdict |
|---|---|
| Always arrange the crash at a fill | Nodes that never fill under load would pass. |
| Fill while a wake waits for RAM | Not built. A request that may come would delay one that has come. |
| Give the guest less garbage | That lightens the load. |
| Add four thinkers, each silent for 5 s after its hint | The crashes came, but one took over 80 s. A node holds hints back for a whole turn in RAM, which is up to 17 s. |
| **Add six thinkers, each silent until the node has acted on a hint** | Chosen. |

A **thinker** is an actor with no ballast and one client. It sleeps on the node that is to crash, and gets a hint, again and again.
The usual load goes on meanwhile, and has had 10 s to reach that node before the first such hint. A light canary works there, so the node dies with unsaved work.
The seed, the crash points, the 90 s, the demand for 16 fills and the checker are as they were. Three things differ:

- The guest that is started or filled at the crash is now usually a small one.
- A thinker's fills count among the 16.
- The last audit takes the light actors after the others. Otherwise 14 more would join its crowd. It used to have up to three of them in it.

### Every run

Each cluster had four cores, on a machine with a load of 100 to 200.

| test | thinkers | seconds | result |
|---|---|---|---|
| `crash-in-move`, starved | none | 430 | **failed**, with 11 fills |
| `crash-in-move` | none | 385 | **failed**, with 7 fills |
| `ladder`, starved | none | 296 | passed. No guest was started for a hint, which counted as lateness |
| `crash-in-move`, starved and plain | none | | both stopped by hand in the last round, to free their cores. Both had arranged the crash at a prefetch |
| `crash-in-move`, on 444f6270 | none | | stopped by hand in the first round |
| `crash-in-move`, starved | four | 413 | passed, with all three crashes beside the neighbour |
| `crash-in-move`, three runs | four | 250, 360, 219 | passed, with nothing arranged |
| `crash-in-move`, starved | six | 513 | passed. The crash at a lowering was arranged |
| `crash-in-move` | six | 315 | passed, with nothing arranged |
| `crash-in-move` | six | 290 | **failed**: all three crashes came, but a new actor's first request hung for 47 s |
| `crash-in-move`, with shorter turns, two runs | six | 332, 312 | passed |
| `crash-in-move`, with shorter turns | six | 304 | **failed**: all three crashes came, but four requests of the last audit hung for 55 s |

The last three shared their cores with a run of unit tests. No run had more than four cores, and `torpor verify` was not run.

### What still fails: a delivered request waits for RAM

On four cores the plain scenario can still fail, by a request that hangs. The last audit's slowest call took 40 to 52 s in the other runs that we timed, and the limit is 55.
It took 46 s with no thinkers, and hung in one of the suite's starved runs after the neighbour had gone. So the thinkers did not cause this.

Guests that were woken from packs are small, and an audit makes each grow to 280 MiB. In that run of the suite, seven of them were on the node that had restarted last.
Their requests were all delivered at once, and then ended about 5 s apart. An actor cannot leave its node in the middle of a request.

[Shorter turns](starved-scenarios/shorter-turns.patch) for actors with full mailboxes did not cure it, and are left out.
During the faults, 2 to 3 calls of a run took over 46 s with them, and 2 to 4 without. The next thing to try is to admit a partly loaded guest by the size that it can reach.
