# KNO-2. One guest with a sparse heap got its node killed

## How it showed

A guest touched one page in each 2 MiB, 1.1 GiB in all. At its save the node's own process grew from 330 MiB to 1,680, and the kernel killed it.

## Cause

The node kept its records by the group of pages, and not by the page. For each such page it took 4.9 KB for the unsaved changes, 1.8 KB in the pager, and 8.3 KB to edit the index.

## Fix

All three now take memory only for the pages that are there: `pageset.Sparse` for the first and the last, and a list of digests and blocks made on demand in the pager.
Even the most scattered page now costs the node well under its own size, so a guest's limit on memory bounds this too.

## Test

    go test ./test -run TestASparseHeapDoesNotKillItsNode
    go test ./internal/storage/checkpoint/... -run 'ScatteredPagesIsFarSmallerThanThey|TestSparseAgainstAnArray'
    go test ./internal/sandbox/pager -run TestMovingPagesAboutDoesNotGrowThePager

The last one now allows 21 blocks where it allowed 1,344.

## Cost

To find a page's record takes a count of bits, and to add one out of order moves up to 8 KB. We have not measured that. No format has changed.

## Review

A second engineer ran the test three times, and the node's own process peaked at 600 to 618 MiB. The pager's and the checkpoints' tables passed under the race detector.
A block that a load holds is never pruned, since its pages count as restored until the load ends. `TestDigestsAgainstAnArray` now checks the digests against a plain array.
The planted bug `cut-misses-a-changed-page` no longer applied to the new code, and now does.
