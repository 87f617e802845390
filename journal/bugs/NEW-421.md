# NEW-421. On a swamped machine, requests are delivered or refused late, and some hang

## How it showed

The independent checker found it in [the run of `check.sh` with seed 100606](../promises-check.md), at loads of 250 to 770 on 32 cores.
It breaks promises 52 and 53. No answer was wrong.

- In `crash-in-move`, six requests hung, all before the first fault. The guests had begun at least three of them within 8 s of their
  sending, and no answer came within 55 s. In a fourth, the guest's own audit took 49 s.
- In `kill`, `rolling`, `ladder` and `crash-in-move`, twelve requests with a wait of 10 s were begun by their guests 11.4 to 21.6 s after
  they were sent. By their `Server-Timing`, none was held for more than 10.4 s.
- In `gentle`, two refusals reached their clients 1.5 and 3 s after their waits, at loads of over 600.

`ladder` and `crash-in-move` had [failed in the same way in `make test`](../steady-tests.md#the-suite-starved-its-own-guests).

## Cause

Guests had no least share of the processors. In the root cgroup, all of a node's guests weigh as much as one thread, and each cluster's
servers as much as 100. We confined one node to one processor, beside a busy loop that weighs as much as another cluster's servers, and sent
an awake guest a request that starts Python. With no busy loop it took 0.1 to 0.2 s. Each row is one run.

| the guests' weight | the busy loop ran for | the sandbox ran for | its threads waited for the processor, in all | the request |
|---|---|---|---|---|
| 1 thread, as the node sets it | 10.03 s | 0.10 s | 32.8 s | had no answer |
| 32 threads, set by hand | 0.64 s | 0.20 s | 1.8 s | was answered |

So the weights alone can make a delivered request hang, with no fault and no move. The guests' waits were not recorded in the run that first
showed the bug, so a second cause there, such as a stall in moving guests between rungs, has not been ruled out.

It then failed a run of `make test` on c275ebe7. In `ladder`, two guests took 54 and 62 s over an audit that usually takes a few.

## Fix

A node's guests now have a least share: a fifth of the processors, but no more than half of one. The node reads their processor time ten times a second.
While they have had less than that share, their cgroup weighs as much as 33 threads. Otherwise it has its old weight ([`share.go`](../../internal/sandbox/cgroup/share.go)).

We did not simply raise the weight. It counts against all that is beside it, so busy guests would then starve an operator's shell, or a client on the same machine.

The share is no bound on a request's time. We ran four scenarios on eight cores, half of whose time the host kept, beside a saturated disk.
In one run each, with a fixed weight of 25 the median audit of `kill` took 1.2 s in place of 8.4, but `ladder` and `crash-in-move` still had requests with no answer after 55 s.
The machine then lacked the processors and the disk for that load. Three or more other busy clusters can also outweigh the share.
What remains is open, as [NEW-690](NEW-690.md).

## Test

    go test ./test -run TestAGuestAnswersOnASwampedProcessor
    go test ./internal/sandbox/cgroup -run TestAGroupIsHeavyOnlyUntilItHasItsShare

The first is the experiment above, with five starts of Python. It was a marked test, and has not changed. Neither covers the two late refusals.

## Cost

On a swamped machine, each node's guests can take their share ahead of ordinary programs. Four nodes that were started apart, on two processors, can take nearly all of both.
An idle node wakes ten times a second to read one file. Where cgroup v1 has `cpuacct` mounted apart, each sandbox has a cgroup there too.

## Review

**Run:** one and four nodes with spinning guests, on one and on two processors. Beside one node, a busy loop got about half of a processor, and `torpor status` took 0.1 s.
Four nodes starved both, which is [NEW-665](NEW-665.md), and is fixed. After a stop, no cgroup was left in `cpu`, `cpuacct` or `pids`. After a kill they stayed, until the next start and stop removed them all.

**Only read:** the tests that count cgroups, descriptors and goroutines. The new goroutine lasts as long as its pool, and `TestCyclesLeakNothing` counts only the cgroups of memory.
No test was found that bounds an idle node's processor time. A node that is frozen leaves its guests at the weight that they had. Nothing was run on cgroup v2.
