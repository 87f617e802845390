# RCD-4. After a rebuild, an old disk brings deleted actors' packs back for good (open)

## How it showed

A model that checked a record of clients' requests found it. Four actors were deleted and collected, and the registry was rebuilt. A server then returned with an older disk, and repair gave their packs three copies.

## Cause

A deletion leaves no key, and uids are random. So a rebuilt registry cannot tell an actor that was deleted from one that its catalog missed, and it keeps the packs of both.

## Fix

We tried to take every unknown owner of a known template for deleted, and to judge packs from before the rebuild as any others. That condemned the last copies of checkpoints which the catalog had missed,
in `TestARebuiltRegistrySparesWhatItsCatalogMissed` and `TestWhatIsDeletedAfterARebuildIsFoundDead`. A leak is the lesser harm, so it was not kept.

A key for each deletion would make the registry grow with use. What is left to try is a rebuild that records which unknown owners have packs. It would have to read the name of every pack, since a volume's index has only hashes.

## Test

    sudo go test ./test/knownissues -run NoGarbageBackAfterARebuild

## Cost

None.
