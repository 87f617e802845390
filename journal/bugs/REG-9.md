# REG-9. While two of four store servers were silent, the catalog's retries filled the disks of the others

## How it showed

With two servers frozen and no call at all, a surviving server grew at each try of the catalog's writer, and nothing bounded that.

## Cause

Each put of a segment that failed left its copies on the servers that did answer. The next try had a new name, and all the same changes.

## Fix

If the put of an object cannot succeed without servers that are silent, lag, or failed the last such put, it writes to those first.
The sound servers get a copy only once enough of the others have one. So only the put that finds out about a failure leaves any copies.
To delete a failed put would not do, since a store server gives room back only in a vacuum.

## Test

    go test ./internal/storage/store/replica -run TestThePutOfAnObjectThatIsBoundToFailLeavesNoCopy
    go test ./test -run TestAnOutageOfTwoStoreServersDoesNotFillTheOthers

The second test used to count all of a server's growth. About 25 MiB of that is repair, which rightly makes a second copy of each of the template's
packs that has only one left. So the test now allows one copy of the other survivor's packs, and keeps its bound of 2 MiB for all the rest.

## Cost

The first put after such servers return makes its writes in two steps, and so does each put while too many servers lag. That was not measured.

## Review

A second engineer ran the changed test on the old code. It failed, with 13 MiB of growth beyond what repair is allowed. The catalog's volume, which is what the bug filled, keeps the whole bound of 2 MiB.
