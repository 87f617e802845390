# TEN-9. A build counted its bytes once for each step, and a cached step's parent not at all

A model that tested the tenants found it. TEN-13 is the second half.

## How it showed

A build wrote 100 MiB in one step, and a few bytes in each of 12 more. The tenant's `stored_bytes` grew by 1,473 MiB, so it was full, and its actors got 403.
In the other direction, a tenant made a template with a name of the build cache from another, deleted that, and so kept 700 MiB with a `stored_bytes` of 0.

## Cause

Each template had one number, which was fixed when it was made, and the usage was their sum. No such number can be right for packs that are shared, since any of the sharers may go first.

## Fix

Each template lists the packs that it counts for, with their sizes, and the usage is the size of their union.
A list leaves out the packs of a ready-made template, and of an owner's copy, through any number of heirs. A template from before has no list, and counts as it did.

A build's actor shares its packs with its steps too, so a build of 60% of the quota would still have filled its tenant while it ran.
A record lists no packs, so the actor and its steps together count for the larger of the two. That is too little by what the running step has overwritten, and by half at worst.

Two other ways were rejected on paper. To count what a step has added since the one before leaves TEN-13 open. Sizes in the pins would miss the templates that have none.

## Test

    go test ./internal/registry -run 'TestABuildCountsEachPackOnce|TestATemplateThatListsNoPacks'

## Cost

A template's record grows by about 5 bytes for each pack, or 1.4 KiB for each GiB, and a reading of usage goes through those lists. A new template reads its own manifest once more. Neither was timed.
An ordinary actor and its snapshot still count apart, as a fork and its source do.
