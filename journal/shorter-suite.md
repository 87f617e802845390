# A shorter suite

2027-01-10. Status: in use.

The suite took 42 minutes from a clean clone, failed on a fresh machine, and reported its quickest failures last.
Tests now share a dear set-up, root file systems are cached, all modules are fetched first, and quick tests go first.
**A whole run on a quiet machine took 23.7 minutes,** where the simulation gave 33.6. The old 42 were on another machine, and a third took 28 with everything built. No test or limit was changed.

    make test TESTS=-record
    sort -k2 -n -r build/test/jobs.txt | head

## A fresh machine

`TestTheCommandLineBuildsForOtherSystems` needs a module that only Windows builds use, and tests have no route out. With an empty module cache it failed, as was reported.
`make test` now begins with `go mod download`, which fetches for every system.

We looked at each place where a test runs `go`, `npm`, `apt-get`, `micromamba` or `make`, and found one more. `test/vulncheck` reads the sources of gVisor and SeaweedFS, which only a build fetched.
So it failed where `bin/` was up to date and the module cache was empty. `test-tools` now lists those packages, which fetches them. `go mod download` there left a cache of 4.0 GB, against 2.9.
Both tests, the Go example and the house rules then passed in a clean clone, with empty caches of modules and of npm. We did not try a machine without the Debian packages.

## What each change gains

All measurements are from four cores of a busy machine.

| change | what it gains by itself |
|---|---|
| The table has each package's `TestMain`, and a dear one makes batches larger | `test/agent` took 1,132 processor seconds in 20 jobs, and takes 352 in 2. It had 40 jobs before any of this. Its set-up costs 42 to 45. No other package that we measured needs 3 s. |
| Rows for 145 system tests that had none | The 122 short ones took 591 processor seconds, each alone, and take 414 in 28 jobs. They no longer claim 2 cores and 4 GiB each. |
| Root file systems are cached by their recipes | Making the three took 116 s, and 240 processor seconds. A clean clone's `make build` now takes 29 s with a full Go cache, and `make rootfs` 1 s. The simulated suite is 0.7 minutes shorter. |
| The lint, the planted bugs and batches of unit tests go first | It saves no time. Before, the median unit job began at minute 24. |
| A failure prints its `FAILED:` line at once, and each minute has a line of progress | It saves no time. |

A cached file system lasts a week. Otherwise a release could ship a `base` without Debian's security updates, and the cache would grow without bound.
The cache hands out copies and not hard links, so that no checkout can spoil it.

Putting quick tests first made a trap. The house rules run `go list ./...`, which walks through `build/`, and they would have met the builds in progress. They now wait for those, as the lint does.
Recording made another. A skipped test got a row of 0 s, so `make test-known-bugs` would have run its three largest tests in one job. A skip now records nothing.

## What did not help

**A cheaper start of a cluster.** We hoped to cut it to a third, and found nothing large to cut.
A start of four nodes took 4.8 to 6.8 processor seconds, and an import of Python 3.4 to 4.4. In a start, `torpor` had 48% of the samples, `weed` 24% and spare sentries 19%.
The largest parts in `torpor` were TLS handshakes at 6%, packages' initialisation at 5%, and storing the sandbox build at 2%.
Over twelve random system tests, the kernel's wakes and switches of threads had about 13% of the busy time, compressing pages 7%, and storing the build 3%. Each of those is the product's real work, and we left it.

**`GOMAXPROCS`, again.** A start took 6.2 and 4.8 s with 4, and 6.3 and 5.9 s with 32, on the same four cores.

**Sharing the clusters that start on first use.** A test of `./test` that starts one has that start in its own time, and so may look too long to share it.
We guess the gain at a minute. It would bring together tests that have never met in the queue, so we did not try it.

## The gate of 30% idle stays

The simulator plays the planner's real jobs under the queue's rules, with costs fitted to the run of 0c5e8e02. It lacks the tests that were written on this day.

| conditions | simulated minutes |
|---|---|
| before | 37.3 |
| now | 33.6 |
| now, with empty build caches and no cached file systems | 37.2 |
| now, with a gate of 20% | 30.8 |
| now, with a gate of 15% | 29.8 |
| now, if tests cost what they did on our four cores | 26.0 |

A lower gate is the only large gain that is left, and it would strike the tests with limits by the wall clock first. It should be judged by three whole runs, and we could make none.
One failure by chance costs more than the three minutes.

**One thing is unexplained.** The twelve random tests took 256 processor seconds on four cores, and the table, from 32 crowded cores, says 485.
This machine may be faster, or a process may cost more when it can spread over 32 cores. A whole run on this machine will tell: if it is the second, giving each job a few cores of its own is worth a try.

## Three whole runs

Each was from a clean clone on 32 cores, with Go's compilations, the old releases and the root file systems cached.

| commit | conditions | minutes | failed |
|---|---|---|---|
| e3d5365c | Empty caches of Go modules and npm, the old table, and much other work | 32.0 | 7 of 2,766 |
| 5dc451ad | The table that the first recorded, and other work for the first 11 minutes | 27.1 | 2 of 2,787 |
| b6007c81 | The same table, and hardly any other work | 23.7 | 1 of 2,788 |

Of the first run's failures, five were tests that had not followed a decided change, and two were faults of the product: [a short machine](short-machine.md) and [CHC-8](bugs/CHC-8.md).
The second's were [one fault of order](order-and-stops-review.md), and the third's was [CHC-9](bugs/CHC-9.md). No run was made with the old queue on this machine, so the gain of each step alone is only simulated.
