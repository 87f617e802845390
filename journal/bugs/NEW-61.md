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

## Test

    KNOWN_BUGS=fail go test ./test/faults -run TestScenarios/full-small-machine

It fails if a request that was sent 30 s or more after the deletions is refused for a full store, or if `torpor ready` does not pass under the load.
That second check was once made only with the load suspended, and has its load back. If it fails, `torpor ready` must still pass once the load rests. All of this depends on timing, so it passes in some runs.

## Cost

None.

## Review

A second engineer read the change to `full-small-machine`. It is less strict than the version that showed this bug: that wanted `torpor ready` to pass under load, and this one rests the load first and only logs the refusals.
That is sound only as the mark of an open bug, so a fix must take the mark off and ask for `torpor ready` under load again.
