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

None has been tried. Saves could copy less while much garbage is on its way out, or loans could pause while another save waits for room.

## Test

    KNOWN_BUGS=fail go test ./test/faults -run TestScenarios/full-small-machine

It fails if a request that was sent 30 s or more after the deletions is refused for a full store. That depends on timing, so it passes in some runs.

## Cost

None.

## Review

A second engineer read the change to `full-small-machine`. It is less strict than the version that showed this bug: that wanted `torpor ready` to pass under load, and this one rests the load first and only logs the refusals.
That is sound only as the mark of an open bug, so a fix must take the mark off and ask for `torpor ready` under load again.
