# NEW-61. A busy store that its actors nearly fill keeps saying that it is full

This bug is open. Nothing is lost, and it ends when the load falls or there is more room.

## How it showed

In `full-small-machine`, the store has about 710 MiB for packs, and the load's actors need 570 to 640 MiB of it. In one run of three, on an overloaded machine,
`torpor ready` failed for all of 90 s, beginning a minute after the deletions. The clients saw two or three saves a second succeed, and up to one request a second refused because the store was full.

## Cause

Cleaning to an eighth copies much, and the packs that it empties take some seconds to be collected and vacuumed. They take the rest of the room.
Saves that may borrow then keep the room below zero, so those that may not, because their actors have grown, keep failing. This follows from samples of the volumes, and from reading.

A later reading, with no new samples, found why the guard against this in `replica.retryWhileFull` is not enough. A put that may borrow waits one second, and then takes its loan whether or not another put is waiting.
Meanwhile it competes for any room above zero. A put that may not borrow needs every loan to be repaid first, and gives up after 5 s. So it fails whenever a new loan is taken before the last one's garbage has been vacuumed.

## Fix

Two were built, and neither was kept. In the first, a node's puts that may borrow stand back for up to 5 s while another of its puts waits for room. In the second, a put takes no loan for 5 s while the room is below zero.
In one run each, at a load of about 200, the first refused none of 473 late requests, and the unchanged code refused none of 371. So the bug did not show, and the runs cannot tell whether a change helps.

Both slow the saves that free room, which is how [STO-2](STO-2.md) arose, so neither should go in unproved. The first also does nothing about other nodes' loans.
And neither makes room: 640 MiB of live pages, with the eighth that cleaning leaves, is more than the 710 MiB that there are.
The next step is a test that shows the bug in every run, such as one with a smaller disk, or with vacuums on fake time.

## More room, which is no cure

A whole run of the suite later failed the scenario's first `torpor ready`, for the same reason. In that run the disk got its size 60 s after the fault, where it usually takes 40, and the load's actors grow meanwhile.
We sampled the disk in a run that passed. There was no leak: the load's packs took 620 to 720 MiB, and at most 15 MiB of those had other than three copies.
Of the other space, the reserve took 96 MiB, the sandbox build 38 and the ballast 32. The three members had allocated 138 MiB ahead, and each writes about 1 MiB of log in a run.

A member now allocates 8 MiB past its database, in place of 16, and its second spare segment only once the present one is half written. That gives the store 54 MiB more here.
It halves how long a member works on a disk with no byte free: `TestAFullDiskOnlyPausesTheMember` fits 7 MiB of writes, where it fitted 14.
We did not shrink the segments, since a member must notice a full disk within the time that one takes to write. The store still becomes full for moments, so the marks stay.

## Punching holes, which is no cure either

The disk's 1,050 MiB are the reserve's 96, the registry's 87, the build's 38, the ballast's 32 and the keepers' 4. That leaves 793 for packs and their garbage.
The load's packs take at least 630, and samples 2 s apart swing by up to 180 above that, which is more than the 163 that are left.

A server that was short of room punched no holes, and freed deleted packs only by vacuums, one volume after another. It now punches at each check, and between vacuums.
We guessed that this would remove the swings. It does not: the room comes back more often, and saves take it again. These are all the runs, on four cores of a shared machine.

| build | recovered after | late refusals | samples with over 200 MiB free, once it had recovered |
|---|---|---|---|
| before | 14.7 s | no | not sampled |
| before | 18.7 s | yes | 1 of 15 |
| punching, built without our patches of Go and etcd | 14.9 s | no | 7 of 20 |
| punching, built without our patches of Go and etcd | 11.3 s | no | 4 of 16 |
| punching | 16.4 s | no | 6 of 17 |

Three saves of the canary took 8.7, 3.4 and 4.7 s with punching, and 0.7 and 1 s before. Other work on the machine varied, and we did not separate the two causes.
`full-machine` and `full-cluster` each passed their one run with it.
No run failed its first `torpor ready`, so they cannot show that this failure has gone. The marks stay.

## Claims for small saves, which are unproved

Since [KB-58](KB-58.md), a save that has been refused for 15 s has a claim to room, which the other nodes' saves heed, whether or not they may borrow.
The bug did not show in two runs with that, on a busy machine. It often does not show without it either, so the marks stay.

## Test

    KNOWN_BUGS=fail go test ./test/faults -run TestScenarios/full-small-machine

It fails if a request that was sent 30 s or more after the deletions is refused for a full store, or if `torpor ready` does not pass under the load.
That second check was once made only with the load suspended, and has its load back. If it fails, `torpor ready` must still pass once the load rests. All of this depends on timing, so it passes in some runs.

## Cost

None.

## Review

A second engineer read the change to `full-small-machine`. It is less strict than the version that showed this bug: that wanted `torpor ready` to pass under load, and this one rests the load first and only logs the refusals.
That is sound only as the mark of an open bug, so a fix must take the mark off and ask for `torpor ready` under load again.
