# CHC-10. Spilled pages swamped the disk, and held up the registry on it

## How it showed

`TestScenarios/ladder` and `/crash-in-move` failed together in a whole run of the suite: an actor's first answer was in no checkpoint after 13 s. Two earlier runs of that commit had passed.
In both clusters, and in the same 18 s, a plain read of an actor took up to 6 s, and etcd logged reads of over a second. So the disk that they shared was slow.

## Cause

A cut copies a guest's changed pages. Those that pass the node's RAM for them spill to a file, raw, and the upload reads them back. A dozen guests of 280 MiB make their first saves at once.
One such cluster's nodes then wrote 430 MB/s and read 470, and kept the disk 85% busy. The suite starts four of them together, so any slow spell of the disk is too much.
A sync of the registry waits behind those bytes. [The turns of a MiB](../disk-stalls.md) bound only each process's part of the queue, and only its writes.

We first guessed at the scheduler, and at the 2 s that these scenarios leave between saves. The history showed neither: requests were refused because the registry could not be reached.

## Fix

Once half of the RAM for unsaved pages is taken, each new page is compressed with S2, and is kept so if that saves a quarter. Pages spill only when the RAM is full of those. A small save compresses nothing.

`ladder` ran once on each build, on six cores, with its disk capped at 30 MB/s each way:

| build | result | answers | read, GB | written, GB |
|---|---|---|---|---|
| before | failed after 448 s, with the same actors and requests as in the suite | 115 in the first 180 s | 10.6 | 10.2 |
| after | passed in 189 s | 970 | 0.13 | 5.1 |

With no cap, the nodes' writes in the first seconds fell from 430 MB/s to 45.

**These guests flatter the change,** since their ballast shrinks to about a sixtieth. By arithmetic, pages that shrink to a third double what the RAM holds, and the rest still spill raw. We have not timed that.
The scenarios now spill little. `TestDamage`, the tests of a full store and the package's own still spill random pages.

| option | verdict |
|---|---|
| Run fewer such scenarios at once, or give them a disk in RAM | Refused: it makes the test easier, and a user's registry on that disk would still stall. |
| Compress the spill file too | Not built. Its slots and its parity are of whole pages. It is the next step if real heaps spill much. |
| Compress every unsaved page | Not built. Each small pause would pay for it. |

## Test

    go test ./internal/storage/checkpoint/overlay -run TestPagesThatCompressStayOffTheDisk

`TestSpilledPagesLeaveRoomForTheStore` now holds random pages, since its pages of ones no longer spill.

## Cost

A cut past half of the RAM pays for S2, and the upload for its decoding. Both are cheaper than the encryption, the parity and the two trips of a spill, but the first quarter or so of such pages would not have spilled.

## Review

A second reader found no fault, by reading alone.

- A compressed page has at most 3,072 bytes, so its length cannot be taken for a raw one's. Each page is copied out of the scratch buffer.
- Holding and releasing both count a page's capacity, so the sums return to zero. A failed spill releases its slots before the pages are copied.
- The claims on a full store, an import's limit and the gauge still get the guest's size, and only `Resident` gets the smaller one.
- The pool does not count the 100 bytes or so that keep track of each page. For pages that shrink to nothing, those can exceed its limit, but spilled pages had them too.
- A guest that reads an unsaved, compressed page of its disk pays for a decoding and 4 KiB of garbage each time. That has not been timed.
