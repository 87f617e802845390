# One queue for all tests

2027-01-08. Status: in use.

`make test` took 34 minutes, in five steps that each waited for their slowest package.
It is now one queue of jobs that knows the cores and RAM that each test needs. Each job has its own cgroup, and most have their own disk in RAM.
The price is a table of measurements that slowly goes out of date, and that only the fault scenarios still meet a slow disk.

    make test
    sort -k2 -n -r build/test/jobs.txt | head

## The problem

Of the 34 minutes, 3 went to set-up, 6 to lint and race tests, 5 to fault scenarios, 10 to system tests, 9 to the tests that ran apart, and 1 to known bugs.
In each long step one package set the time: `test/requestpath` took 578 s, `test` 514 and 552, and `internal/router` 324.
Yet few single tests take over two minutes. The limits counted packages, and a package may be ten clusters or one sleeping test.
The steps were apart because [one cluster's servers starved another's guests](steady-tests.md#the-suite-starved-its-own-guests).

## Options

| option | what became of it |
|---|---|
| Add `t.Parallel` to the serial packages | It was not tried. Those tests would share a process whose heap and descriptors some of them count, and the limits would still count packages. |
| Have each test ask `test/rig` for cores, with file locks | It was not tried. Each of 1,700 tests needs an edit, and `go test` still decides the order, so the longest cannot go first. |
| **A program that starts each long test as a process** | It needs no change to any test, and a cgroup can measure each process. A long test no longer shares its package's cluster, and pays for its own. |

The list of tests comes from the `main` function that the go command writes for a package, so it is the very list that `go test` would run.
Each job's output must then show each of its tests to have ended once.

## What each part does

| part | what it gains by itself |
|---|---|
| A process for each test of 12 s or more | The longest job is one test, and no longer a serial package. Shorter tests share a process, up to 60 s of them. |
| A cgroup for each job | Servers go ahead of only their own job's guests. What a job leaves running is killed. |
| A network namespace for each job | Two jobs of one package cannot take each other's ports. |
| An ext4 in RAM for each job | Some task waited for the disk 94% of the time without it, and 13 to 21% with it, while other programs also used the disk. |
| `build/python.tar`, of 105 MiB in place of 283 | An import into one node takes 2.3 s of processor time in place of 5.3, and writes 201 MiB in place of 524. |
| Builds are jobs | Tests that need no build run while the root file systems are made. |

## Wrong guesses

**We took processors for the limit, and it was the disk.** The first whole run, beside other work, began 104 of its 704 jobs in seven minutes.
About 200 threads were waiting for the disk, which wrote 450 MB/s. One scenario writes 2 to 18 GB. Syncs took so long that a test which makes 16,000 writes to a registry had not ended after 700 s.
With its disk in RAM it took 66 s. Tmpfs would be cheaper still, but its pages count as the node's memory, which many tests bound.

**We gave a scenario 16 times the weight of a small job.** In the second run, other programs took 12 of the 32 cores.
Small jobs then got a third of a core, and two of them ran into their own time limits.

**We took the sum of the claims for enough.** In the third run the jobs claimed 32 cores, and kept the machine 96 to 99% busy. Three scenarios and several other tests then ran out of time.
A test that is measured on a full machine looks smaller than it is, and the kernel's own work for loop devices and networks is in no job's cgroup.
So a test now also waits until 30% of the processors' time is idle. That figure is a cautious guess, and no other was tried.
We stopped that run after 19 minutes. Its 434 longest jobs had used 24,700 s of processor time, which is 13 minutes of 32 cores, and 1,230 of 1,969 tests had passed.
So processors now set the suite's time, and 15 minutes on 32 cores has not been shown.

**The disk in RAM is a loop device,** and the tests that look for what a cluster leaves behind took it for a leak. They now leave it out.

**Longest first is not enough.** Only one scenario runs for every four cores, so the scenarios together are longer than any test. We put them before all else, with other tests filling the cores that they left.
That failed in the fourth run too, which also had other work beside it. Guests of `crash-in-move` had no processor for 55 s, and a write of the power cuts failed on the disk that the scenarios swamp.
Scenarios do not wait for idle cores, and the long tests that began beside them do not end. So they now run by themselves, eight at once on 32 cores, as they did before the queue. `TestStarvedScenarios` has the overload.

**`GOMAXPROCS=4` saves nothing.** We hoped that idle threads were much of the cost. Starting four nodes and importing Python took 16.8 and 17.2 s of processor time with it, and 14.4 and 16.8 s without.

## What was left as it is

A copy of a stopped cluster that has the template would save the rest of the import. But packs are encrypted with each cluster's keys, so all tests would share one secret, and none would begin with a first start.

We read the sleeps of 13 s and more in `test/old_disks_and_outages_test.go`, `test/locked_out_test.go` and `internal/router/way_out_test.go`.
In nearly all, the time is the fault, or the test shows that something does not happen. So they stay. A job that mostly sleeps claims only half of a core.

## What it costs

Syncs are now fast in most tests. The fault scenarios and the tests that can wedge the machine keep the real disk, since it is part of their load. A plain `go test` uses it too.
A job's disk takes RAM, so a machine with little of it runs fewer jobs at once. The queue has been run only on cgroup v1, and no whole run has been made on 8 cores.

## The power cuts of four nodes need a scenario's processors

In the third whole run, at a load of 800, two scripts failed. In one, two starts after a cut did not serve in 15 s. In the other, a rebooted actor twice got 504 after 10 s, and a new one's first request failed.
We suspected a stuck actor, and the store's message "volume growth frozen". Neither was the cause. We ran the scripts under a quota of processor time, with longer waits after their limits:

| quota | what | time | limit |
|---|---|---|---|
| none | a start after a cut, 5 times | 1.8 to 2.2 s | 15 s |
| 0.8 cores | a start after a cut, 3 times | 18.9 to 21.6 s, and each served | 15 s |
| 0.8 cores | a first start with no cut, twice | 20.5 and 20.7 s. On 2e0e3233 it took 15.3 and 16.3 s, on a quieter machine | |
| none | the wake of the rebooted actor, which must boot | 0.8 to 1.0 s, where the other wakes took 0.1 to 0.3 s | 10 s |
| 0.7 cores | the same | refused after 10 s, and answered after 13.5 s with every note | 10 s |

The rebooted actor boots again after each cut, since the script only reads it. So the three failures of that script were its three boots.
The failed jobs' own processor time was not kept, so this shows that a want of processors is enough, and not that nothing else happened.
The scripts keep their limits, and each now claims four cores. We did not find out why a start costs more than it did.

## Every run, and the miss

All were on 32 cores. **The aim of 15 minutes is missed.** The first whole run that reached its end took 23, and used 447 minutes of processor time, which is 14 minutes of all the cores.
Of that time 43% is the kernel's. The scenarios take the last 8 minutes by themselves, and `TestHardCases` alone takes 8.5.

| run | what | result |
|---|---|---|
| 1 | whole, on the real disk, beside other work | Stopped. The disk was the limit, and at least five tests had failed. |
| 2 | whole, with other programs on 12 cores | Stopped. Two tests had run out of time. |
| 3 | whole, with no gate | Stopped after 19 minutes. About twenty jobs had failed: for want of processors, for the loop device, for stale builds, and three tests that two changes had broken only together. |
| 3b | the tests that had not passed in 3, with the gate | 655 passed. The Go client had gained two dependencies, `vulncheck` met an older Go, and a new test hung by chance. A second run in the same folder spoiled two more. |
| 4 | a clean clone, beside other work | Stopped after 10 minutes. `full-small-machine`, `crash-in-move` and the power cuts of four nodes had failed. |
| 5 | a clean clone, alone, with the scenarios by themselves | 22 min 49 s. 1,917 passed, and [one limit had shrunk by mistake](builds-in-store.md#room-on-a-small-disk). |

## With the node's log

| commit | conditions | minutes | result |
|---|---|---|---|
| 444f6270 | CI, before the log | 22 | It passed. |
| 455823fb | Other clusters ran beside it. | 34 | 2,113 passed. A cache mount was never kept, two tests were out of date, a command had no example, and the journal's index lacked an entry. |
| 31a7d376 | A clean clone, with a few single tests beside it | 34 | 2,138 passed. One script relied on a slow retirement, and [the simulator](held-sleepers.md#in-the-simulator) no longer matched its real run. |

The last run's processor time was half as much again as at 444f6270, with 220 more tests and a second build of all that `torpor` and `weed` import. We have not looked for the rest.

## With backups and the cold tier

| commit | conditions | minutes | result |
|---|---|---|---|
| d2626a80 | CI | 31 | 2,139 passed. One test [counted sockets twice](bugs/NEW-991.md). |
| a043f337 | A clean clone. Other work took from a quarter of the cores to four fifths. | 48 | 2,231 passed. One file lacked `gofmt`, and three planted bugs no longer applied. [`full-small-machine`](bugs/NEW-61.md#more-room-which-is-no-cure) and [the starved `crash-in-move`](storms.md#too-few-fills-in-a-starved-scenario) failed. |
| 0c5e8e02 | A clean clone. The check of the promises ended during its builds, and it then ran alone. | 34 | All 2,263 passed. |
| 67ec0df2 | CI. Only Markdown differs from 0c5e8e02. | 35 | 2,262 passed. The starved `crash-in-move` failed, and [has since been changed](starved-scenarios.md). |
| 93a7e6a6 | A clean clone. We stopped it during its builds, since the journal's index lacked an entry. | 1 | No result. |
| 11a135f2 | A clean clone, with only writing and a few lints beside it. | 35 | All 2,278 passed. |

Each scenario can fail again: the first [by filling its disk](bugs/NEW-61.md), and the second [by a request that hangs](starved-scenarios.md).
At a043f337 and 0c5e8e02, the starved `crash-in-move` served its canary too late to begin its faults, and so played them with no excuse for lateness.
In both, either form of that scenario had to arrange its crash at a prefetch, which `torpor verify` would count as a failure.

The run of 0c5e8e02 took 743 minutes of processor time, which is 23 minutes of all the cores. A profile of 90 s of the run before it showed no one cause.
`torpor` had a third of the samples, and sentries a tenth. The largest functions were the kernel's switches between threads, at about a tenth, and compression, at 3%.
So no better order of the jobs can reach 15 minutes: the tests themselves must cost less.

Two changes came too late for a whole run, and wait on branches. `wip/lint-scripts` lints the Python and the JavaScript, and checks their types, and that passes.
`wip/mend-rebuild` has not been compiled. It has a rebuild wait for servers that the catalog has moved to, which is the likely reason why
`TestARebuildHearsServersThatNoListHas` failed once, outside the suite, at a load of 150.
