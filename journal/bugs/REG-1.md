# REG-1. A node that was cut off from its store, and replaced, destroyed the actors of its replacement when its link returned

## How it showed

A lone node lost its link to its store, and a second node rebuilt from that store. When the link returned, the first node confirmed about ten more
durable writes, which were lost. Its collector then deleted the packs that those commits had dropped, which were the second node's head.

## Cause

The writer raised the mark after each put without looking for a successor. It looked only once a second, and on store servers once in ten minutes.
Durable answers and the collector both trust the mark.

## Fix

A rebuild puts a closure, which is an empty object that says that the old generation is over. Only then does it take its last look at the catalog's end.
A writer puts its segment, then looks for the closure, and only then raises the mark. Whatever the order of the two, either the rebuild sees the segment or
the writer sees the closure. To look for the new generation itself would not do, since a segment can come between the rebuild's last look and its first put.
Nor would the inquiry, which a writer deletes.

The writer also looks before the mark rises without a segment, and before it prunes. `Check` refuses a registry whose generation has a closure.
On store servers the look asks the eight servers that a put may use, and needs all but two to answer.

A writer uses only numbers above all that its check has seen, so it puts no name twice. Two rebuilds at once could, since store servers
take any put. So a rebuild puts a bid with a random name for its generation, and gives up if it then finds another. It also closes every generation before its own.

## Test

    go test ./internal/catalog -run 'TestTheMarkRisesOnlyWithProof|TestASupersededWriter|TestARebuildEndsTheOldGeneration|TestTwoRebuildsAtOnce'
    go test ./internal/storage/store/replica -run TestALookForAnObjectFindsItOrFails
    go test ./test -run TestASupersededNodeHarmsNothingWhenItsLinkReturns

The last used to cut the node off by removing a link to its store's folder, which does nothing to a node that holds the folder open. It now uses a bucket
behind a proxy. In that form it failed in 3 of 3 rounds on the old code. The planted bugs are `mark-rises-beside-a-successor`,
`superseded-writer-prunes`, `rebuild-leaves-the-old-generation-open` and `two-rebuilds-share-a-generation`.

## Cost

Each rise of the mark takes one more read of the store, of an object that does not exist. So each durable answer takes one more round trip, which was not measured.
An idle writer makes that read once a second. While the store cannot be read the mark stands still, even if nothing changes.
A rebuild that is interrupted after its closure must be finished before a node starts, even with the registry that it was to replace.
The format has a new kind of object, 8.

## Review

A second engineer went through the orders of a segment, a closure and a bid, and through rebuilds that stop at each step, and found no way to raise a superseded mark. A server says that a
closure is damaged only if its index has one, so a bad disk cannot stop a sound writer. Thirteen power cuts on one node and thirteen on four, a rebuild among each, lost nothing.

The new `linkedStore` is as strict, since the test's assertions are unchanged. On the old code it failed in three of four rounds. The round that passed ran on a starved machine. The test of an idle cluster excuses only as many segments as its session counted lapses, so it is as strict whenever the lease holds.
