# NEW-122. Repair could replace a pack's true copies with a forged one

## How it showed

The audit's inventory, under R3, said that repair does not notice a forged copy. A test showed that this can lose data.
A forgery with a good checksum was on the first server of its pack's order, and the next two servers were new. Repair copied the forgery to those, and removed both true copies as spares.

## Cause

Repair checks a copy by its checksum, which needs no key. It never compared two copies, and did not read a spare before it removed it.

## Fix

Repair reads a spare before it removes it. If any two copies of a checkpoint's pack pass their checksums and differ, it logs an error, and neither removes nor overwrites any of them.
It cannot tell which is forged, which is [NEW-123](NEW-123.md).

R3 also said that rot in one copy can wait up to 12 days for the scrubber, and is not mended sooner when the pack is out of place. Only a read can find rot, so that time is the size of the store over the scrubber's rate.
The limit on moves holds back neither the scrubber nor the repairs that reads ask for. `TestScrubberMendsRotAndDeletesOrphans` and `TestReadsPointOutRot` show those two.

## Test

    go test ./internal/storage/store/repair -run TestAForgedCopyDisplacesNoTrueOne

## Cost

To move a pack takes one more read.

## Review

A second engineer found two faults, and mended both. The read of the spare let it overwrite an object's other copies, which is [NEW-210](NEW-210.md).
And a spare whose read failed, as by a timeout, was removed unread. It now stays until it can be read, as `TestASpareThatCouldNotBeReadIsNotRemoved` shows.

The copies of a checkpoint's pack never differ rightly, since its name has its incarnation's nonce. Copies that do differ hold up no retirement, as `TestCopiesThatDifferDoNotHoldUpARetirement` shows.
The fix does not protect the store's objects, or a true copy on a server that is then retired. NEW-123 has since fixed both.
