# The tests that a change reaches

2027-01-10. Status: in use.

A change waited 40 minutes for its verdict, since the only choice was the whole suite or tests picked by hand.
`make test-affected` sorts the tests that a change can reach by how closely it does, and runs the closest within 2,400 processor seconds.
It chooses the catching test for 271 of 272 planted bugs, and for 253 when it may not look at their list. It leaves out most system tests, and says so.

    make test-affected SINCE=HEAD~1
    go test -v -run PlantedBugsFile ./test/queue

## The problem

Go's imports say little here. Nearly every package is linked into `bin/torpor`, and every system test runs that program.
One line of `internal/policy/ownership` can reach 1,841 tests, with all the fault scenarios. So "all that a change reaches" is most of the suite.

## Options

| option | what became of it |
|---|---|
| All importers of a changed package | That is the 1,841 tests. It only helps for a leaf. |
| Coverage of each test, recorded in a whole run | It was not tried. It needs instrumented programs in clusters that tests kill, it goes stale with each commit, and any cluster's start covers much of the code. |
| A prototype: changed test files, changed packages, two system tests, and importers that are no system tests | It chose 246 of 266. Of its 20 misses, 17 needed a system test. |
| **That order, with more ways to reach a system test** | See below. |

A budget that follows the machine's cores was turned down: one change would then get another verdict on each machine. `-budget` sets it by hand.

## What each part gains

Each planted bug's file is taken as the change. These are choices, computed from `needs.txt`; the tests were not run.

| variant | with the planted list | without it |
|---|---|---|
| as built | 271 of 272 | 253 |
| without system tests that are named after a changed file or folder | 271 | 250 |
| without spending what is left on the cheapest other system tests | 271 | 251 |
| a budget of 600 | 271 | 196 |
| tests of up to 100 s in place of 130, on a slightly earlier tree | 266 of 270 | 250 |

**The first column proves little,** since the choice reads the same list. It shows that a step which a promise rests on gets its test. The one miss needs a fault scenario.
The second column, 93%, is the better guide, and still flatters: each planted bug has a test that was aimed at it.

A planted bug whose code has been edited no longer has a file, so its test is always chosen. Listing the bugs' files took 14 s, as did `TestEveryBugStillApplies`.
The search compared each place word by word, with a map of renames. Looking at the first word first made both take 3 s.

## Times

We had four cores. The times for 32 are simulated, with full build caches, by the simulator of [the shorter suite](shorter-suite.md). The limit on a test was then 100 s.

| change | tests reached | chosen | minutes on 32 cores, simulated | measured on four cores |
|---|---|---|---|---|
| a document | 2 | 2 | 0.7 | 38 s |
| a script of `test/scripts` | 76 | 71 | 2.6 | stopped by us |
| `ownership.go` | 1,841 | 711 | 2.8 | With a bug planted, nine tests had failed after 6 minutes and 26 of 85 jobs. We then stopped it. |
| `gateway/e2b/sandboxes.go` | 1,117 | 569 | 2.5 | not run |
| `checkpoint/save.go` | 1,327 | 352 | 2.8 | not run |

The document's two tests were those of planted bugs that other work had just moved.
A changed script reaches its whole package, since scripts import one another. Its own test is chosen first.

On 32 quiet cores, with full caches, these were then measured, once each:

| change | tests run | left out | seconds |
|---|---|---|---|
| `registry/server/member.go`, two callers, and documents | 444 | 1,410 | 104 |
| `gateway/e2b/sandboxes.go` | 647 | 505 | 132 |
| `checkpoint/save.go` | 343 | 1,021 | 103 |
