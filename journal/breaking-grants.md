# Breaking the cap on admission

2027-01-10. Status: four mends are in use.

A model that wrote none of [the new scheduler](grants.md) or [the loan of RAM](small-tails.md) tried to break them. The cap shut a small node to all wakes, and a full store could strand a delivered request.
No answer was wrong, and no data was lost. Each figure is from one run, on four cores of a machine whose load was about 100.

    go test ./internal/policy/schedule ./internal/policy/lifecycle

[The scripts](breaking-grants/stories_test.go.txt) run from the folder `test`.

## Four builds shut the node

One node had 512 MiB and two workers. Four actors took holds, grew to 150 MiB each, and computed for good. Each call then waited for up to 40 s.

| call | the old table | the cap | and passes | and holds are no requests |
|---|---|---|---|---|
| a wake of a small actor | 1.6 s | **503** | **503** | 1.3 s |
| a reboot of a small actor | 4.1 s | **not started** | **not started** | 3.5 s |
| a reboot of one of the four | 2.6 s | **not started** | 2.2 s | 2.2 s |
| a wake of a new actor of their template | 503 | 503 | 503 | 503 |
| a fork, a pause and a deletion | served | served | served | served |

Each refusal came at its deadline, and its id was served later.

**The allowance for small wakes was counted from the cap.** But work is let in while it is small, and grows afterwards, so it can be far past both.
Now one small actor, and one that boots or whose size is a guess, may be at work past the cap. A short request hands its pass on, and a long one keeps it, so the queue stays bounded.
A pass for a wake of any size would let in one more build than `TestDeliveredWorkStandsStillForOneRoundOfTurnsAtMost` allows, so we did not build that.

We had thought that this was all, and the model agreed. The real node still refused, for a second cause.
For 2 minutes after a request has outgrown the node, each of its template counts as large, "once every worker has a request". The code counted work under holds as requests. It no longer does.

**What is left.** An actor of over 64 MiB and an eighth of the RAM waits until some build ends, where the old table gave it a turn. Long builds in requests still keep their template's small wakes out for those 2 minutes.
The new actor was refused by the old table too. By reading, its guess of at least 128 MiB does not fit beside four sandboxes.

## A full store stranded a request

The disk was full, and the save of an actor of 300 MiB had failed. It then got a request of 50 s, and another large actor was woken.
[KB-28's fix](bugs/KB-28.md) lowered the first, and the second took its RAM. The second could not be saved either, so it kept that RAM, and the request stood still until we deleted it, over 2 minutes later.
The request then ended, and the actor's memory and files were right after a pause and a wake from packs. With memory that does not compress, nothing was lowered, and the wake was refused.

Only a guest that has a call open is now lowered after a failed save. In the same story the request ended on time, and the wake was refused.
A real caller can still be stranded so. Its other choice was to wait for its call to time out.

## The simulator no longer matched its real runs

`TestSimIsWithinAQuarterOfARealRunThatItWasNotFittedTo` failed every time, with a p99 of 2,488 ms against the real 275. The model now lowers and fills guests, but those runs are from before nodes did.
A run that is marked as old is now replayed without rungs, and the test has not changed. **So no real run checks the model of the rungs,** and its figures for fills are only guesses.

## The loan

Nine actors each took 100 MiB at once, twice, on six workers, so that saves and growth came together. The node peaked at 500 of 691 MiB, and at 817 of 1,024.
`TestNodeKeepsItsBounds` peaked at 356 of 512 within a whole run of the suite. By arithmetic, the guests of so small a node have only their least part, with the loan or without it. We left the loan in.

## The changed tests

| test | verdict |
|---|---|
| `TestWorkInProgressDoesNotStandStillForLong` (KB-27) | Its text was the same, but it passed because the node served one short request in ten minutes. With calls open, as agents have, a command still stands still for 21.6 s. So KB-27 has its row and a marked test again. |
| `TestEveryActorGetsItsTurnInRAM`, `TestABacklogOfLongRequestsDoesNotShutTheNode`, `TestAStormGetsEveryFourthWakeWhileActorsTakeTurnsInRAM` | **Looser.** They have the same limits, but no longer say that actors with no call keep no wake out. The product gave up that promise. `TestBuildsPastTheCapShutOutNoShortRequest` now holds it for small and new actors. |
| NEW-21's | The old test was wrong: it could pass only if the node broke its bound or put a held actor to sleep. The new one forbids both. A stated limit is honest, but it is no fix, so the known issues name it again. |
| KB-28's, of the table | Looser by itself, since it now sets the very fact that was missing. The router's test covers the whole way, so together they are as strict. |
| `TestASlowMachineIsLeftFewWakesFromPacks` | As strict. It has the same limits and the same least count. The old model had no parked wakes, and no node may decline one. |
| `TestAGroupYieldsOnlyWhileItComputesForLongAndIsNotStarved` | Stricter. A group must stop yielding at 40% of a processor, and not only at 10%. |
| `TestALargeSweepMakesWayForTheFaultsOfOtherGuests` | As strict. It still offers four reads more than the depth. |
| The FUSE flushes of `wake_gaps_test.go` | Stricter. The exit and the dup2 each have a story, which also checks that the close itself waited. Two flushes no longer wait at the same time, which no check depended on. |
| `TestKeepalivesAreNoTraffic` | A little looser, as was said. `TestNotEvenTheFirstKeepaliveIsTraffic` now checks a single segment, with no clock. |

We changed four tests ourselves, and nobody has read those changes.

- `TestACheckpointThatIsDueWaitsForAShortBody` had a body of 15 ms, for which a node waits 250. By reading, starved cores can stretch it past that, and the node is then right to cut.
  The test now fails if a cut that began sooner leaves work unsaved. Otherwise it tries another actor, and it must see one clean checkpoint.
- `TestAFullNodeTurnsOnlySomeWakesAway` counts in MiB in place of bytes, and has one more case.
- The callers of KB-28's tests of the router and the life cycle now have a call open.

## Not tried

Tenants, chains of calls and the declining of wakes were only read, and not run on a real cluster.
By reading, a tenant that has any work on a full node is held back by the other tenants' work too, and all tenants share the two passes.
