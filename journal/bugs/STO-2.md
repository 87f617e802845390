# STO-2. A store that was a quarter replaced pages stayed full for good

## How it showed

The scenario `full-machine` failed now and then. From 20 to 35 s after the deletions no save succeeded, although the live pages were only three quarters of the room.

## Cause

Only an actor's own save frees its replaced pages, and that needs room first. Cleaning began only at a quarter, and copied at most a quarter of the room that was left. So it stopped when it was most needed, and small saves took the rest.

## Fix

- With less than 64 MiB of room, a save cleans down to an eighth, and copies nothing for layout.
  A sixteenth was worse: the copies' garbage kept the store full, and `torpor ready` once failed for 90 s.
- A save that frees at least as much as it writes may borrow a third of the reserve. It is checked again with the true sizes before its last pack goes. A server lends only what a vacuum does not need.
- A large save uploads packs before it knows what it frees. Its retry may borrow for those if it mostly rewrites pages that it has.
- A put waits up to 5 s for room, because a busy store always has garbage on its way out. One that may borrow waits for the first of those seconds too, so that other saves get some room.
- A server with less than 64 MiB of room is vacuumed without rests, and looked at four times a second while packs are being deleted.

A save whose own changes are larger than the room and the loan together still needs deletions, or other actors' cleaning.

## Test

    go test ./internal/storage/checkpoint -run TestActorsThatOnlyRewriteCanAlwaysBeSavedAfterDeletions
    go test ./test/faults -run 'TestScenarios/full-(small-)?machine'

`full-small-machine` is new. It gives the disk 1,050 MiB after the deletions, and checks that saves go on and `torpor ready` passes.
After 30 s more of load it checks that saves still go on, and then that `torpor ready` passes once the load rests.

The fault of both scenarios had to change. It left the store's passing garbage on the disk, and with this fix that room alone could keep saves going,
so that no request was refused. It now takes that room as it is freed, which leaves a smaller disk to recover on.

## Cost

On a store with little room, a save copies up to 16 MiB more, and wakes may get slower for want of layout. The first save that meets a full store fails up to 5 s later.

## Review

The store never wedged at 1,050 MiB, but the scenarios needed three changes. `full-small-machine` kept a larger disk on a busy machine, and now takes the freed room until the disk has 1,050 MiB.
Its load rests while the spare actors are made, because in one slow run the load had meanwhile grown too much for that size to be reached.
Its second `torpor ready` had been dropped for three saves of the canary, which cannot show that another actor is stuck. Put back under load, it failed one run of three, which is [NEW-61](NEW-61.md).
It now runs once the load rests, where it still catches a wedge, and the refusals under load are a marked failure.
The changed fault stopped taking room once nothing had been freed for 4 s. In one run of two, garbage was freed later than that, saves went on, and the test failed because nothing was refused.
The fault now keeps the free space at 48 MiB or less until the deletions, so it depends on no timing. It is stricter than the one before the fix.

The round `full-of-replaced-pages` of the outside check passed at its first run.

A third engineer read these changes, and did not run the scenarios. `full-machine` is as strict as before or stricter, since its fault now lasts until the deletions and its checks are the same.
`full-small-machine` is stricter than its first version in its disk's size and its last `torpor ready`, but its load is lighter on a slow machine, and it does not demand that `torpor ready` keeps passing under load (NEW-61).
