# One policy for the ladder

2027-01-05. Status: in use.

A node lowers sleeping guests in the background, and closes them last. Each step is priced by the square of what it adds to the next wake, for each byte that it frees.
A hint, a rhythm or a costly wake from packs brings a guest back up, with no worker.
All the timings here come from a machine whose load was 40 to 140 on 32 cores, so only the counts can be trusted.

    go test ./internal/policy/schedule ./internal/policy/lifecycle
    go test ./test -run 'TestPrefetch|DownTheLadder'
    torpor verify ladder crash-in-move
    torpor bench workspace --crowd --workers 2 --per-worker 6 --duration 1m -- --deny-egress 0.0.0.0/0 --lease 1m

## The problem

A node that was short of RAM could only close a sandbox. It chose by predicted return and size ([eviction](eviction.md)), as if every wake
cost the same. In our early experiments, a real workspace added 1,019 ms at the median from packs, and up to 4,321. It added 205 ms from a
compressed image on disk, 98 ms from that image in RAM, and 19 ms frozen. A guest that had once woken from packs held only the pages that it had
touched since, so its later wakes from `memory` added 700 ms at the median. A guest that never got idle time grew from 600 to 1,100 MiB.

## The design

**Down.** Each sleeping guest reports what it would hold on each rung. The node measures each wake: the restore, and the time that the guest then
waited for pages. It keeps an estimate for each actor and each template. `schedule/ladder.go` gives every guest its cheapest step, and takes the
cheapest of those until enough RAM will be free. Lowering begins early enough to leave room for the two largest wakes, but never leaves more than a third of the RAM free.

**Up.** [architecture.md](../docs/architecture.md#moving-up) lists the four reasons. A prefetch of an actor that has no sandbox is two moves: a
frozen start, and then a fill. The node reserves RAM for each in turn, because only the started guest knows how large it is.

**Placement.** A hint goes where every router's first attempt will go, so nothing about it is written to the registry. A request used to leave a busy node
after 10 to 60 ms, which would waste the prefetch. It now waits as long as a wake from packs would add, up to 1 s, if the node has the whole guest.

**Garbage.** An idle guest already kept a free worker for 2 to 10 s. If it is using half a core when that time is up, it now gets up to 5 s more,
and other idle actors give up their workers before it does. We did not measure what this does to a heap's growth.

## Where the numbers came from

| number | source |
|---|---|
| guesses of 0.2, 0.4 and 2 ms for each MiB | the three early figures above, for a workspace of 500 MiB |
| a lowering takes 50 ms and 1 ms for each MiB | s2's speed. In the crowd, a compression took 180 to 340 ms on average, and a parking 130 to 690 |
| a hint holds for 30 s | nine in ten answers of a model take under 22 s, in published traces of coding agents |
| a filled guest may lack 6 times what its kind uses | a workspace's language server uses most of its memory, and an actor of `packed` about a tenth |
| half of the RAM for hints; three idle hints; eight requests; a step must free a quarter | judgement. We tried no others |

## What we tried

Each row is one run of the small crowd: 12 workspaces, 2 workers, and under 2 GiB for guests. Two heavy tools at once can fill that alone.

| version | sandboxes closed | added p50 / p90 / worst, ms |
|---|---|---|
| close at seven eighths, whatever is lost. A fill from packs did nothing yet | 9 | 125 / 2,244 / 3,545 |
| keep dear guests longer, and square the loss. Fills are real, so guests are larger | 26 | 479 / 2,309 / 3,819 |
| judge a guest by its kind. The machine's load was 130, and its disk was slow | 35 | 601 / 3,318 / 9,169 |
| keep dear guests until the bound, however slow the disk is. **With hints 1 s ahead** | 4 | 1 / 288 / 1,950 |

The last version has not been run without hints, and none has been run at full size. In the last run, the worst request waited 2.1 s
in the queue, and the next worst spent its extra time inside a test run. Each run has fewer than 50 requests.

- **A parked guest was closed to keep an eighth of the RAM free,** for 40 MiB, while an idle actor held hundreds. Now the idle actor yields first.
- **A guest that had been parked for hours was never closed,** because lowering hotter ones always made enough room. Now the cheaper step is taken, of whichever kind.
  By price alone, a slow disk then had active workspaces closed within seconds. So one that is dear to wake is kept for about 20 minutes of silence.
- **A light first request made a workspace look cheap,** so it was closed or left unfilled. Now its template's recent wakes count too.
- **A long wait for a worker counted as a long wait for RAM,** so the node closed guests that it had time to lower.
- **Lowering small guests made `thrash` worse.** Thirteen were parked and none woke from there. At half load, the mean wait for a worker and RAM rose from 5 to 37 ms.
  Now a guest that lacks much of its memory is lowered only if its wake from packs has been slow, or it is worth a fill that would fit.
  After that, `thrash` on 2 workers ran beside a copy with lowering and filling turned off. Neither parked a guest, and they
  served the same 1.0, 1.9, 2.9, 3.2, 3.1 and 3.1 requests a second. `packed` on 4 workers, with the first version, had a p50 of 129 ms either way.

- **To keep dear guests up to the bound itself left no slack.** `TestACrowdGoesDownTheLadderWithinTheBounds` once saw 1,030 MiB of 1,024, and usually 965 to 990.
  Now only wakes may use the last sixteenth, and a lowering's own buffers are counted. We blamed a guest that had outgrown its estimate, but [saves were the cause](memory-bound.md#saves-passed-the-bound).

We rejected two designs without building them. To fill only when RAM is spare would fill nothing in a crowd, where RAM never is. A fill
may therefore have others lowered, but none closed. To record a hint's node in the registry would cost a write for each answer of a model.

## What it costs

- Up to a third of the guests' RAM is kept free on a small node, and an eighth on a large one.
- A hint that no request follows costs a fill, and the lowering that undoes it.
- Images take up to half of `--node-cache`, which the cache of packs then lacks.

## What is missing

- The node does not know when its disk is busy. It holds fills back only for a slow link, and for wakes that wait.
- A wake's measured cost leaves out the time that the guest waited for files, since the node cannot tell those reads from reads ahead.
- A rhythm raises only an actor that still has a sandbox.
- `storm` has not been compared.
- The simulator runs this scheduler, but its guests report no rungs and its clients send no hints.
