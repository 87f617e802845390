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
Everything else fails the test, such as a rollback in `ladder` or `all-leases`, a broken order, or a run with too few answers or faults although no wait ran out.
At first every such run failed. On a full machine the canary of `crash-in-move` then had no answer for 90 s, so no fault was played, and the test failed for lateness alone.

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
