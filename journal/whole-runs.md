# Whole runs, and the soak

2027-01-10. Status: in use.

Four of ten whole runs of the suite had passed, and each failure had a new cause. Seven of thirteen causes were the product's.
So beside mending the known ones, `make soak` repeats tests on crowded cores, to meet such a failure before a whole run does.
The aim is that 19 of 20 whole runs pass. The runs below are too few to show that.

    make test
    make soak SOAK=3m TESTS='-run Fork ./test'

## The soak

The failures by chance had one thing in common: a process stood still for some tens of milliseconds at the wrong moment. A steady load seldom does that, since the scheduler shares it out evenly.
So the soak has both. Spinning processes take half of its cores all the time, and nearly all for up to 200 ms every few seconds.

It is a mode of the queue, and not a script around it, so each repeat gets the cgroup, network namespace and `TMPDIR` that it has in a whole run.
The queue still lets jobs share cores. Cores of their own would hide the product's races as well as the tests'.

The tests that were changed for [CI-1](bugs/CI-1.md), [CI-4](bugs/CI-4.md), [CI-5](bugs/CI-5.md) and [CI-9](bugs/CI-9.md) were soaked, with 38 passes and no failure. No soak has yet drawn from the whole suite for hours.

## Every whole run since 2b737610

| commit | machine | minutes | result | causes |
|---|---|---|---|---|
| b89ce9ca | 29 cores, shared with testers, at a load of 50 to 100 | 52 | 3,158 passed, and five failed, none by chance | See below. |
| 73c1475c | 32 cores, with nothing else running | 27 | 3,209 passed, and none failed | |

The second run skipped 34 tests, all of known bugs that only `make test-known-bugs` tries.

Each of the five failed every time. They came from changes whose authors had run only the tests near them.

| test | cause | mend |
|---|---|---|
| `TestNoForgeryIsAuthentic` | It forged objects of an older format than the newest. There, a changed number names a format that can be read too, with the same object. | It forges in the newest format. |
| `TestTheRepeatOfAForkMakesNothingWhateverHasBeenDeleted` | It compared whole answers. A fork's answer has gained `uids`, and a repeat cannot name that of a deleted fork. | That one uid may differ. |
| `TestAnUndoneUpgradeWakesANewActor` | It undid the upgrade of a lone node, which now finishes that by itself. | The scene has three nodes. |
| `TestTheWallClockAloneEndsNoProcessOfASandbox` | It set a retention that had ended an hour before, but a retention now begins again at a use. | The retention lasts a second. |
| `TestTheTableHasNearlyEveryTest` | Over 5% of the tests were new, and had no row in `needs.txt`. | They have rows. |

A model that wrote none of these changes read the first four. It found the test of the wall clock laxer, since the last use alone would put the timer off. It now asks for half an hour, which only the service clock gives.
The others are as strict as before. Two scenes are no longer played: forgeries of format 10, and the undoing of a lone node's upgrade within one format.

`TestAnUploadIsNotOverdueForASlowWayToItsCell` lost a sleep with the fix of [YME-2](bugs/YME-2.md), which gave it slack that no longer counts. A second reader found it as strict.

## The main job on 73c1475c

`make demo` passed. `torpor bench full` ran once on 16 cores, with other scripts on the other 16. All 2,516 answers were right, with no rollback.
A limit of nine minutes cut it short in its last step, the comparison of every byte. `--short` ran to its end, with 632 answers and every byte right.

| phase of `full` | p50 ms | p99 ms |
|---|---|---|
| store | 255 | 390 |
| disk | 201 | 249 |
| memory | 93 | 604 |
| running | 80 | 114 |

The p99 of `memory` misses the target. That phase's slow wakes were in its first tenth, and six of its wakes came from disk. No run of 2b737610 was made beside it.
