# The tail of small wakes

2027-01-10. Status: in use, in `internal/policy/placement/pace.go`, `internal/daemon/loan.go` and `internal/sandbox/cgroup/yield.go`.

The slowest small wakes waited for RAM that their node had set aside, or were long requests that shared cores.
A node now declines a wake when it has no free core, lends RAM to busy guests, and leaves a long guest half of a processor.
**No target is shown to be met.** The wake itself is no quicker, and only the old code was run on a quiet machine.

    sudo KEEP=FOLDER journal/true-benchmarks/run.sh 'packed --varied' && journal/small-tails/tail.py FOLDER/*.json
    go test ./internal/policy/placement -run Cores -v

Times are in ms. No answer was wrong in any run.

## Where the time went

Commit 1290e299 ran `packed --scale 0.05 --duration 50s` once on a quiet machine of 32 cores. Its 321 requests had a p50 of 147 and **a p99 of 269,** against a floor of 13.
Our time limit ended the runs of fb5f72e0 and of `--varied` before they reported, and cut this one's audit short.

| means | all | queue | lease | restore | work and faults | stalled in the hold |
|---|---|---|---|---|---|---|
| the middle half | 147 | 8 | 6 | 22 | 98 | 9 |
| the slowest tenth | 233 | 24 | 6 | 25 | 125 | 49 |

- **A request to a running actor took 76,** since it too touches new places. So half of a wake's time is faults that any partly loaded guest pays.
- **Four of the six slowest were holds of 4 to 6 s, which lost 1.5 to 3.7% of their time.** Only 6 of the 32 cores were in use, and we do not know the cause. On six cores of another model, long holds lost about 0.2%.
- The limit is about 45: the request's own 13, a restore of 22 that hides the lease and all loading, and 10 of hops and queue.

`packed --varied`, on one node with four workers and 691 MiB, had another tail. Its slowest tenth queued for 2,111 on average, with workers free.
The node set aside 461 MiB and the template's files took 50, so two or three guests fitted, and the rest waited for their holds to end.

## A node with no free core declines

On [134 machines](where-the-time-goes.md), long requests shared one server's cores while others idled. A node already [declines if its pace is over the median](placement-by-speed.md).
That pace now grows with the guests that compute there, once they need over three quarters of the cores.
The node counts them as the attempt arrives, so no router acts on an old report. The limit follows the median, so a cluster that is busy all over does not decline everything.

The figures are from **a model,** in `cores_test.go`, with the real rules. It has 40 nodes of six cores, of which guests share five evenly, and log-normal holds with a mean of 500.
It charges nothing for another attempt, or for a wake away from the packs. A cell has the p99 of the time that a request loses, and the attempts for each request.

| load | guests are not counted | counted above all of the cores | **above three quarters** | above half |
|---|---|---|---|---|
| 40% | 213 | 130; 1.00 | **0; 1.04** | 0; 1.41 |
| 65% | 1,167 | 392; 1.06 | **98; 1.17** | 97; 1.20 |
| 85% | 3,656 | 888; 1.20 | **834; 1.24** | 831; 1.25 |
| 100% | 8,300 | 4,270; 1.18 | **4,074; 1.18** | 4,262; 1.18 |

We did not use the kernel's count of runnable threads. It would see a guest with many threads, but it is noisy, and covers processors that the node may not use.
An actor that is still in the node's RAM is never declined. With at most three workers for four cores, a node is seldom over the mark.

**A declined wake may land away from its packs, and the actor stays there while that node has it cached.** To send it home at its next wake from `disk` would break the promise of `?drop=memory`.
A node could decline only the actors that a shortage has evicted. We did not build that, since a busy group would then send them to a third node with no cache.

## Lending RAM

We had believed that most of the 461 MiB lay unused. But the process held 175 to 195 of its 210, of which 88 were live, and the volume server 22 to 52 of its 64.
So to go by measured use would gain little. What can go is the room for garbage, and the cache of files.

| option | guests gain | verdict |
|---|---|---|
| To set aside only what is held now | up to 100 | [It lost before](memory-bound.md#saves-passed-the-bound): saves begin after the guests have been let in |
| A lean heap at all times | 64 | Not built. A node whose guests only sleep would collect twice as often for nothing |
| Fewer packs in flight | 39 | Not built. Saves would be slowest just when wakes wait for them |
| **To lend 64 MiB of the heap's room and half of the cache, while busy guests are short** | 85 | Chosen. If saves take the heap back, the slack of 64 covers that |

The node's own part fell from 461 to about 375. `TestACrowdGoesDownTheLadderWithinTheBounds` peaked at 766 of 1,024 MiB, and `TestNodeKeepsItsBounds` at 349 of 512, in one run each.
The price is that the slack no longer covers saves and growing guests at the same moment. [A second reader](breaking-grants.md#the-loan) tried both at once, and read the changed test of yielding.

These runs had one node with four workers and 691 MiB, on six cores of a busy machine. Each has the same 140 arrivals in 70 s, and was made once. A cell has the p50, p90 and p97.
`--varied` kept its store in RAM, and its arrivals fill the workers for a while, so that its floor's worst is 440 to 670. Plain `packed` used a disk that others shared.

| | `--varied` | its queue | `packed` | its queue | its restore | CPU time of a request of `packed`, with its hold |
|---|---|---|---|---|---|---|
| old | 183; 602; 1,358 | 5; 517; 1,205 | 67; 105; 128 | 3; 6; 16 | 15; 25; 34 | 632 |
| the loan alone, 20 minutes later | 193; 431; 509 | 4; 75; 152 | 108; 190; 305 | 4; 38; 82 | 24; 37; 49 | 791 |
| the loan, and [sweeps whenever RAM is free](small-tails/sweep-when-free.patch) | 198; 438; 538 | 6; 112; 331 | 89; 126; 167 | 4; 22; 53 | 24; 43; 57 | 750 |
| both, and [one wake's RAM kept free](small-tails/headroom.patch) | 164; 345; 454 | 3; 60; 310 | 85; 131; 168 | 3; 8; 28 | 28; 44; 58 | 725 |

**The loan alone made plain `packed` worse.** With more RAM, actors seemed likely to stay, and slow reads made them seem costly. So the node filled 21 of them unasked, and wrote 1 GB of images in place of 0.12.
Two pairs side by side, with no holds, showed the same: a p97 of 946 and 470, against 306 and 217. We first blamed the smaller heap and cache. Collections are about 1.8 times as frequent, but the node's CPU time in the steady load did not change.
Lent RAM now counts for no such choice. In one more pair, that had no fill, a p97 of 391 and 159 of CPU time, against 2 fills, 465 and 169 for the loan alone. We did not run the table again with it.

**Sweeps showed no gain,** though we had expected them to be the main gain. A wake that was swept from its start worked for about 24 in place of 46, but the runs with sweeps had slower restores and took 100 more of CPU time than the old code.
The loan's fills may be part of that, and the machine's speed changed between runs, so this verdict is weak.
First wakes, and the one in four that learns again, are not swept from the start, so the tail kept its faults. In an earlier pair with other arrivals, sweeps had won by 79 to 95.
They may pay on more cores, or where a read takes 2 ms. We have measured neither.

**To keep one wake's RAM free** halved the queue at p90, since an eighth of so small a node holds no guest. It is not in use: two tests of the table fail with it, and the table was being replaced.

## The idle class's floor

A guest that computes for long yields while cores are short, unless it gets less than a fifth of one. So it could take five times its own time, and such requests were the tail. It now keeps half.
Two nodes ran side by side, each with six workers on three cores and the same 426 arrivals. They changed cores for the second run. A cell has the p50, the p99 and the worst.

| floor | all requests | those with holds under 200 |
|---|---|---|
| a fifth | 206; 1,752; 2,771, and 124; 1,256; 2,140 | 147; 588; 677, and 99; 444; 507 |
| half, from 300 of computing on | 222; 1,321; 2,217, and 138; 866; 1,465 | 163; 870; 1,139, and 102; 443; 517 |
| a fifth, in a third pair | 199; 2,361; 4,314 | 146; 999; 1,016 |
| **half, from 200 of computing on,** beside that | 166; 2,209; 2,611 | 120; 1,074; 1,090 |

We ran no storm with any of this.

## Silent store servers

By reading, such a line costs a wake little. A server must have left a ping unanswered for 225 ms, a read has asked another copy long before, and a put makes a spare copy. We changed nothing.
