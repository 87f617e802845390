# NEW-690. On an overloaded machine, requests can still be delivered or refused late

## How it showed

It is what the fix of [NEW-421](NEW-421.md) leaves. The independent checker saw it in [the runs with seeds 120101 and 120102](../promises-check.md), at loads of 300 to 400 on 32 cores.
In `ladder`, a request with a wait of 10 s was begun after 16.6 s. In the other run, 34 of 2,525 refusals came 1 to 5 s late. That breaks promise 52. No answer was wrong.

## Cause

A weight counts against all that is beside it, so the servers of enough other clusters outweigh a node's guests, and its servers too.
Those runs had up to eight clusters on one machine. Their waits for a processor and for the disk were not recorded, so another cause is not ruled out.

In the starved `crash-in-move`, the first requests that hang for 55 s seem to be delivered in time: on the node that we looked at, three had been held for 11 ms in all.
Each then has its guest touch 280 MiB, where the node had guessed 128. That node held 507 MiB of its 474, so its guests had to take turns in RAM.
All the guests together had 18% of the four processors, which is about their least share. The servers had 23%, and the neighbour 57%.

It is open. The fix of NEW-421 was the attempt, and it holds beside one other cluster. A greater weight would starve the machine's other programs, as [NEW-665](NEW-665.md) showed.
[Long guests now yield](../storms.md) to the other guests of their node. That does nothing against other clusters, so this stays open.

Three causes of lateness have been fixed since: [a commit](DR-2.md) that kept a worker, [a delivery](DR-10.md) after a slow append, and [a stalled log](DR-13.md). None was shown to be what those runs met.

We then built DR-11, which gives the guests the servers' weight while the node waits for a sentry. The bug still showed in both tests, so we did not keep it. Each row is one run.

| the guests' weight | test | machine's load | result |
|---|---|---|---|
| Raised while the node waits for a sentry | Beside 32 busy clusters | about 140 | No answer. The guest ran for 0.1 s in 10, and needs up to 0.6. |
| Raised while the node waits for a sentry | Starved `crash-in-move` | 77 to 140 | Two requests hung, for 47 and 55 s. Both were sent in the first 5 s. |
| Always that of the servers | Starved `ladder` | 149 | Nothing was late. |
| Unchanged | Starved `ladder` | 142 | Nothing was late. |

No weight can close the first test's case. The servers have the most that cgroup v2 allows, so beside N such neighbours the guests get at most one part in N+1.

One more run of the starved `ladder`, on four cores of a busy machine, had nothing late. All threads on those cores waited 0.2 to 1 ms for each turn, as a mean. So that run shows no cause.
A node's own work already has the greatest weight, and the hangs on record are those of guests.
[We have since measured the two apart](../late-guests.md), though not in a run that failed. Routers and heartbeats were in time, and no greater weight for the guests was shown to help.

## Test

    KNOWN_BUGS=fail go test ./test -run TestAGuestAnswersBesideManyBusyClusters
    KNOWN_BUGS=fail go test ./test/faults -run TestStarvedScenarios

The first does not cover the late refusals. The second plays [three scenarios on a starved cluster](../starved-scenarios.md), and judges every deadline.

## Cost

None so far.
