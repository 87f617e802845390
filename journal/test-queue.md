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
Small jobs then got a third of a core, and two of them ran into their own time limits. It is now 4 times.

**We took the sum of the claims for enough.** In the third run the jobs claimed 32 cores, and kept the machine 96 to 99% busy. Three scenarios and several other tests then ran out of time.
A test that is measured on a full machine looks smaller than it is, and the kernel's own work for loop devices and networks is in no job's cgroup.
So a test now also waits until 30% of the processors' time is idle. That figure is a cautious guess, and no other was tried.
We stopped that run after 19 minutes. Its 434 longest jobs had used 24,700 s of processor time, which is 13 minutes of 32 cores, and 1,230 of 1,969 tests had passed.
So processors now set the suite's time, and 15 minutes on 32 cores has not been shown.

**The disk in RAM is a loop device,** and the tests that look for what a cluster leaves behind took it for a leak. They now leave it out.

**Longest first is not enough.** Only one scenario runs for every four cores, so the scenarios together are longer than any test. They now go before all else.

**`GOMAXPROCS=4` saves nothing.** We hoped that idle threads were much of the cost. Starting four nodes and importing Python took 16.8 and 17.2 s of processor time with it, and 14.4 and 16.8 s without.

## What was left as it is

A copy of a stopped cluster that has the template would save the rest of the import. But packs are encrypted with each cluster's keys, so all tests would share one secret, and none would begin with a first start.

We read the sleeps of 13 s and more in `test/olddisk_audit_test.go`, `test/locked_out_test.go` and `internal/router/way_out_test.go`.
In nearly all, the time is the fault, or the test shows that something does not happen. So they stay. A job that mostly sleeps claims only half of a core.

## What it costs

Syncs are now fast in most tests. The fault scenarios and the tests that can wedge the machine keep the real disk, since it is part of their load. A plain `go test` uses it too.
A job's disk takes RAM, so a machine with little of it runs fewer jobs at once. The queue has been run only on cgroup v1, and no whole run has been made on 8 cores.
