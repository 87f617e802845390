# A slow or busy node leaves wakes to others

2027-01-08. Status: in use.

On [50 machines](machines.md), the slowest fifth had a fifth of the requests and most of the slow ones, because a node was passed over only when its workers were busy.
Each node now reports how long its restores take, and declines a wake from packs if that is a quarter above the median that the router has heard.
The target is that one node in five at half speed raises the p99 by at most 1.2 times. A declined wake costs another try, and its actor's cache.

    torpor bench packed --nodes 5 --slow 1
    torpor sim steady --slow 40

## Real nodes

These ran on a quiet machine of 32 cores, three times each in turn, on commit 167f1fa0. *Off* is that commit with `slowerBy` at 1,000. Each node and its store server had five cores.
A real-time thread took half of each millisecond from each of the slow node's. Each phase had about 420 requests, and no answer was wrong.

    torpor bench packed --nodes 5 --workers 8 --per-worker 5 --scale 0.05 --rate 0.8 --no-hold --duration 20s --slow 1 -- --node-memory 900MiB

| placement by speed | p99 in ms, even nodes | pooled | p99 with one at half speed | pooled | the ratio in each run | the slow node's share of requests |
|---|---|---|---|---|---|---|
| off | 536, 679, 522 | 570 | 633, 539, 1,194 | 982 | 1.18, 0.79, 2.29 | 16% |
| on | 434, 458, 1,072 | 889 | 389, 556, 523 | 517 | 0.90, 1.21, 0.49 | 2.6% |

**Two runs met the target, and one missed it by a hundredth.** But these ratios are weak evidence. Each p99 rests on four requests, and the even phase, which comes first, had the higher p50 in five runs of six.
The firmer result is where the tail was. Of each run's twelve slowest requests, the slow node had 34 of 36 without this change, and 1 of 36 with it.
The rest of the tail was mostly time in the queue, on nodes that were short of RAM. We do not know why one even phase had a p99 of 1,072 ms.

## The designs

These figures are **simulated,** for two minutes and one seed: machines of 8 cores, 3 wakes a second for each, and a spread of 0.3. Each cell is the wakes' p50 / p99 in ms.
[designs.patch](placement-by-speed/designs.patch) has them all, on commit 8a713cf5. Unless a row says otherwise, the limit is 1.4 times the median.

| design | 50 even nodes | 10 of 50 at half speed | 80 of 400 at half speed |
|---|---|---|---|
| No regard for speed | 124 / 576 | 157 / 989 | |
| Each router passes over the nodes that it has itself heard to be slow | 124 / 570 | 146 / 648 | 160 / 798 |
| The router knows every pace at no cost, and takes the quickest of the group | 139 / 640 | 161 / 665 | |
| The node declines, by a limit from the router | 123 / 568 | 146 / 637 | 155 / 640 |
| The node declines, with a limit of 1.2 | 125 / 570 | 149 / 617 | |
| The node declines, with a limit of 1.6 | 124 / 576 | 144 / 648 | |
| The node declines, but never an actor in its disk cache | 125 / 573 | 146 / 630 | |
| **The node declines, and counts its restores in progress** | 123 / 554 | 146 / 611 | |

- **What one router hears is too little.** It does well among 50 nodes and badly among 400, where it seldom meets a node twice. A median needs only a few reports, from any nodes.
- **To seek the quickest makes even nodes slower.** It gives up caches for nothing: wakes from `disk` fell from 3,854 to 1,596.
- **The node knows what no report can:** whether it has the actor's sandbox, and what it is restoring at this moment. It never declines an actor that is frozen, compressed or parked.
- We did not exempt cached actors, though it cost nothing here. These machines were slow from the start, and so had cached little. One that becomes slow would keep all its actors.
  A cached actor is given up only for lasting slowness, and not for a busy moment.
- We did not publish paces in the registry, where each change would go to every router.

A node that declines learns nothing, so its pace fades until it takes one wake. With half-lives of 20, 60 and 180 s, the p99 was 649, 637 and 621.

## What is timed

We had planned to use the time to answer. But most of that is the guest's own, and one long tool would make its node seem slow. The time of a restore is much the same for all actors.
It understates slowness, though. Among five real machines, one whose guests took 1.6 times as long as another's restored only 1.3 times as slowly. So we lowered the limit from 1.4 to 1.25.

A node that has mostly large actors also seems slow, and sheds some. With a bucket as the store, the last node is never given a limit, since no other has the actor's bytes near.
