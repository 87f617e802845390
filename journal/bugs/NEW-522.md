# NEW-522. A wake can add tens of milliseconds to an idle process's processor time (open)

## How it showed

It was the one difference in [a whole run of `make suites`](../suites.md#the-whole-run-on-patches-up-to-0215), at a load of about 150. CPython's `test_process_time`
allows a sleep of 100 ms less than 20 ms of processor time, and was charged 40 ms. A probe then made 80 such sleeps. Through 8 moves, three were charged 20 to 30 ms. With no moves, none was.

## Cause

gVisor charged a tick of 10 ms to each task in a running state. A task that waits in the host, for a page or for a processor, is in one too, and a wake is full of such waits.
A thread whose page we held for 2 s was charged 1.8 s. An earlier probe had wrongly cleared those waits.

## A fix that was undone

It made the count wrong for ordinary busy programs, which is worse than the bug: see the review below. It is patch 0420 of commit c4f28f5b.

With that patch, a task is charged a tick only if the host has counted 5 ms of work since its last one, or since its restore.
That is work of its process's host threads, or of the sentry if the task is there for something other than a page fault.

We did not read the host's clock at each switch, which would be exact, since that adds two host calls to each system call.

## Test

    go test ./internal/sandbox/gvisor -run TestAWaitForAPageIsChargedAtMostItsLength
    go test ./test -run TestSleepIsNotCountedAsProcessorTime

Both now test what F5 of the failure model states. Before that, the first allowed a quarter of the wait, and failed without the patch. The second was the probe, and passed twice without it too.

A model that read the changes to the tests judged this still a bug, since a fix for that wait is known. So the first has its old limit back as well, marked.

## What that fix cost

Each tick reads a few of the host's clocks for each running task. The time is still only sampled, and can now be too low.
At a load of 165, five kinds of loop were charged 117 to 163% of their sandbox's time on the host without the patch, and 55 to 129% with it. Loops of short system calls were the lowest.
A thread that waits is still charged while another thread of its process computes. `make suites` has not been run with the patch.

## Review

We ran nine loads once on each build. `RLIMIT_CPU` and `ITIMER_PROF` work. Loops of system calls were charged 54 and 59% of their time on the host, and 32 threads 275%.
The probe can still fail by chance, if two ticks land in one sleep. We only read that.

A second reader found the undoing whole: no code, changelog line or page still has the patch, and both marks are back.

## The smaller half, which does not help

We then built only the half that skips the tick of a task inside `HandleUserFault`, and did not land it. This is what a thread was charged whose page we held for 2 s, in one run each:

| memory | without it | with it |
|---|---|---|
| watched, as is usual | 1.83 s | 1.85 s |
| unwatched | 1.86 s | 0 |

A fault on watched memory goes from the host to the pager, and the sentry never sees it. To the sentry that task runs its own code.
At a load of about 85, loops of computing, of system calls and of faults were charged 3.1 to 4.0 s for 3 s on either build, while the host gave their sandbox 1.5 to 2.7 s. We had no quiet machine.
So the half leaves the bug where it matters. Only the host knows of such a wait, and reading its clocks is the fix that was undone.

## A second reading

The pager does know of such a wait: `userfaultfd` can name the thread. It could share the threads that wait with the sentry, which would skip their ticks. That was weighed, and not built.
It adds two shared writes to every fault, on the path that decides a wake's time. And it leaves the other half, since a thread that waits for a processor is charged too: 3.1 to 4.0 s for 1.5 to 2.7 above.
A virtual machine's guest is charged for its host's faults in the same way, and `cpu_ms` is not made of these ticks. So it is F5 of the failure model.
