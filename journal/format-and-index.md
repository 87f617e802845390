# The stored format and its index

2027-01-04. Status: in use. The checksum in each frame has become the tag of [its encryption](encryption.md).

A wake must cost what it touches and a save what it changed, but an index of every page soon costs more than the pages do.
So each frame carries its own check, the index holds only runs of pages, and it has two levels: a manifest and its leaves.
The index of 1.4 GiB is 28 to 65 KB, a lone fault in random data fetches 4 KiB, and a wake from the store takes three round trips.

    go test -v ./internal/storage/checkpoint -run 'AWakeTakesThreeRoundTrips|LedgerDoes'

[docs/format.md](../docs/format.md) describes the bytes. This entry gives the reasons. A *frame* is the unit that is compressed and checked, and a *reference* is the index's pointer to a frame.

## The problem

A wake must cost what it touches, and a save what it changed. In [our early experiments](early-experiments.md)
a wake took about 30 ms + faults × (0.3 ms + a round trip), so what counts is reads that wait for each other.
An edit dirtied 100 KB tracked at 4 KiB and 448 KB at 64 KiB, so the unit must be the page. But a
1.4 GiB actor has 365,000 pages, and an index that is read or written whole soon costs more than the pages do.

Figures marked "computed" are arithmetic, for options that were not built.

## Where the checksum goes
| option | index of 1.4 GiB of random data | a lone 4 KiB fault fetches |
|---|---|---|
| 64 KiB frames, the checksum in the reference | 270 KB (computed) | 64 KiB |
| 4 KiB frames, the checksum in the reference | 3 MB (computed) | 4 KiB |
| **4 KiB frames, the checksum in the frame, keyed by the reference** | 28 KB after 10 cycles, 65 KB after 310 | 4 KiB |

We had planned on 64 KiB frames. But a request that touches 1,000 new scattered pages would then fetch 64 MiB to use 4.
Frames of 4 KiB fix that, but with their checksums in the references they leave an index that cannot be compressed.

The reason to put a checksum in the reference is to catch sound bytes that come from the wrong place. Mixing the
pack's name, a random salt and the offset into a tag in the frame catches the same fault. The salt is for the one
case where a pack's name can be used twice, which is a registry that has gone back to an earlier state. With no checksums in it, the index
holds only runs, and 2 MiB written in order takes about a dozen bytes. An authenticated cipher has the same shape, and later took the checksum's place.

This design also made the disk cache simple. A frame can be checked by itself, so the cache is sparse files with no
index, no sync and no recovery. A hole, a torn write and rot are all just misses.

## Two levels, not a tree
A B-tree works the same at any size, but each level costs a round trip that waits for the last. With two levels a wake from
the store takes three round trips, which a test counts on a fake clock: the manifest, then the leaves, then all pages at once.

The price is a manifest that grows with the actor. It was 4 to 8 KB for 1.4 GiB, with the working set.
At a terabyte it would need a third level.

The manifest says exactly which pages are stored. So reading a hole, listing extents, and the
trim of all free space that comes with every save need no leaf, and dirty nothing.

A wake reads the leaves of its working set, and up to 256 KiB of others, since each one turns a
fault of two round trips into one. Saves keep those leaves together: they came in one or two requests in each sample over 310 cycles.

## One mechanism for everything
Kernel state, request ids and kept answers are spaces of pages like memory and disk. They get
caching, compaction and checking with no code of their own.

For the request ids, a log-structured tree would write less. But a lookup reads every level, and its merges
would put tens of megabytes into some unlucky pause. So the ids are in a hash table, the *ledger*. A hash table needs a directory, but the manifest's list of stored pages
already is one. A lookup reads one bucket of 8 KiB, and a new id rewrites one.

| ids | a wake fetches | a save of one new id stores, compaction included |
|---|---|---|
| 8,000 | 12 KB | 11 KB |
| 1 million | 59 KB | 142 KB |
| 5 million | 271 KB | 192 KB |

These are means of 50 cycles (`go test -v -run LedgerDoes ./internal/storage/checkpoint -ids N`). They are not quite flat: a wake
reads the ledger's leaves, 0.05 bytes an id, so that a lookup is one round trip. It stops at 1 MiB of them, and
past that some lookups take two.

A save that holds thousands of new ids rewrites up to a bucket for each. That is the design's weak spot.

## What the tests found
Compaction shared its fetches with the guest's. When a guest's read stalled, the save waited a
second for it, gave up, and left a nearly dead pack in the store. A save now reads for itself.

## Not done
- Leaves could ride along with the manifest, which would take a wake to two round trips.
- The disk cache's files also sit in the kernel's page cache, which the engine did not then count or limit. It does now: see [memory-bound](memory-bound.md).
