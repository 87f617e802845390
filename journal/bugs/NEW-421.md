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

Guests have no least share of the processors. In the root cgroup, all of a node's guests weigh as much as one thread, and each cluster's
servers as much as 100. We confined one node to one processor, beside a busy loop that weighs as much as another cluster's servers, and sent
an awake guest a request that starts Python. With no busy loop it took 0.1 to 0.2 s. Each row is one run.

| the guests' weight | the busy loop ran for | the sandbox ran for | its threads waited for the processor, in all | the request |
|---|---|---|---|---|
| 1 thread, as the node sets it | 10.03 s | 0.10 s | 32.8 s | had no answer |
| 32 threads, set by hand | 0.64 s | 0.20 s | 1.8 s | was answered |

So the weights alone can make a delivered request hang, with no fault and no move. The guests' waits were not recorded in the run that first
showed the bug, so a second cause there, such as a stall in moving guests between rungs, has not been ruled out.

## Fix

It is open. A larger weight ends this case, as the table shows, but we did not keep it. A weight counts against all that is beside it, so busy
guests would then leave a thirty-third of a processor to an operator's shell, or to a client on the same machine. It would also bound nothing,
since a few more neighbours bring the hang back. What is needed is a share that the servers give to their own guests, which cgroups' weights
cannot say without raising the guests above other programs too. On a machine of its own, a node has only its own servers as such a neighbour.

## Test

    KNOWN_BUGS=fail go test ./test -run TestAGuestAnswersOnASwampedProcessor

It is that experiment, with five starts of Python. It does not cover the two late refusals.

## Cost

None so far.
