# KB-1. A guest that was saved on its way to an exit lost its memory

Several checks of the promises met it, and a model that tested suspected bugs reproduced it with one bad request. It is also KD-1, KE-1 and DR-1.

## How it showed

A sound guest answered a bad request, tidied up for 2 s, and exited. A save fell in that gap. The guest then exited at every wake, and only a reboot helped, which gave up its memory.

## Cause

A commit made the last head garbage in the same step. Each earlier fix guessed, at the time of a save, whether the guest was about to exit. No such guess can be right.

## Fix

The record keeps up to two earlier heads, its [fallbacks](../../docs/reboot.md#going-back-to-a-fallback). A client can rewind to one, and the errors of a crash loop say how.
The older is given up once the guest has been awake for 30 s since the newer, and has then answered another request. Until that first happens, checkpoint 0 is a fallback too.

- The collector and the scrubber read all of a record's checkpoints. The node lists the packs of a fallback in the note of the step that gives it up.
- A move rewrites the fallbacks after the head, and points their unchanged pages at the head's new copies. Backups and the store's check include them.
- A rewind to a fallback needs no pin. The node commits it only while the record has that fallback.
- On a store that is short of room, saves go on only by freeing what they replace. So a save there gives up its actor's fallbacks, unless that is in a crash loop.

## What else was considered or tried

- **One fallback, outlived at the first later answer,** as DR-1 proposed. A dying guest can still answer, as that of KB-14 does. A longer proof needs a second checkpoint to wait in.
- **A pin for each fallback.** That adds three keys for each actor to the registry, and pinned packs never go to the cold tier.
- **A note that names only the fallback's root.** A later note could delete its manifest first, and the rest would leak.
- **No checkpoint 0.** The second script's first checkpoint is the doomed one, so it had nothing to go back to.
- **A move that read cold fallbacks frame by frame.** It never ended on a link that fails one call in seven. It now reads whole packs, and tries each again.

## What is left

A guest that answers for over 30 s after it has chosen to exit can have that exit in both fallbacks. Any bound has such a guest, short of keeping every checkpoint.
An actor that is seldom awake goes back by many requests. KB-14's answers before the third exit are still undone, and counted.

## Test

`TestAClientCanGoBackToBeforeACheckpointThatHoldsAnExit` in `test/durable` has a guest that is saved with its exit, and one that gives five more durable answers first.
Each other part has a test with `Fallback` in its name. [`fallbacks.pml`](../../test/model/fallbacks.pml) breaks without each of seven guards, and four planted bugs are caught.

The bug's two scripts expect the guest to recover with no call, which would break promise 2. Both pass with one line added: a rewind to the first of `crash_loop.fallbacks`.

The tests that had been eased to avoid this bug, KE-35 and KE-39, are back: `test/agent/fragile_test.go`, and `doom` in `test/durable/dying_test.go`.
A second reader found KE-39 as strict as before, and KE-35 not fully so: its template saves only once an hour, so no periodic save can hold the order to exit.
That reader also found the triggers of these tests weaker than those of the scripts that showed the bug, which have a delayed exit saved by a period, a sync or a pause.

The first one's template now has no periodic saves, since one of those can still hold the order to exit, and can also hide a missing save.

## Cost

These are the MiB in a folder after 13 durable requests and a pause, from one run each.

| guest | before | after |
|---|---|---|
| a counter in Python | 2.78 | 2.82 |
| 64 MiB, of which each request rewrites the same 6 | 100 | 110 |
| 64 MiB, of which each request rewrites the next 6 | 73 | 135 |
| 64 MiB, which each request rewrites | 85 | 209 |

Backups and cold actors grow alike, and tenants' `stored_bytes` does not count that. A record grows by about 90 bytes. On a loaded machine, the times of those requests did not differ beyond the noise.
The collector reads the record and up to three manifests for a note with older packs. An actor that goes cold again has its cold fallbacks read from the bucket.

## Review

A model that tested this fix found RVW-1. An actor whose template was warmed on an older sandbox build boots that template's files on the newest.
A rewind to checkpoint 0 gave it the template's memory, and so put it on the old build. Once that was retired, the rewind got 409.
Such a rewind now takes only the files. The last step of `TestAnOldBuildIsFoundAndRetired` shows it.

Two more finds are open. RVW-2: a damaged fallback keeps its actor from going cold, and makes backups report that actor as not whole.
RVW-3: an actor that has come back from the cold tier leaves its fallbacks there, and `cold_bytes` does not show that.

## A second time

A model that tested suspected bugs showed two ways that were left. A guest that exited 45 s after its request had that exit in both fallbacks, and checkpoint 0 had gone.
On a store with 200 MiB left of 1 GiB, which had refused nothing, an actor had no fallback at all.

An actor now also keeps an elder, from at least ten minutes of waking time ago. One slot cannot promise that, since whatever replaces it is young. So each hour an heir waits beside it for ten minutes.
Two slots that were always kept would have cost a fourth checkpoint all the time. To let a recent fallback be the heir would have made a quick exit cost ten minutes of work.

Fallbacks are given up only while saves use the store's reserve, and from a refusal until the store is no longer nearly full. A save that has borrowed counts on freeing what it replaces, so it must not keep that.

`TestOneFallbackIsMuchOlder` and `TestAStoreIsShortOfRoomOnlyOnceItHasRefusedASave` show both. Three tests that listed the fallbacks now expect the elders too.

An actor that has been awake for over 30 s stores one more checkpoint, and for a sixth of the time two. For a guest that rewrites all its data, each is as large as its head. That was not measured.
A guest that answers for over ten minutes after it has chosen to exit can still have that exit in every fallback.
