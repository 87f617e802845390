# NEW-126. The room that deletions free is not kept for the save that has waited

This is open. It is what the fix of [D2](D2.md) leaves. Nothing is lost, and it ends with more deletions or more disk.

## How it showed

A save of 12 MiB is refused, and a deletion frees 16 MiB. A new actor saves 6 MiB before the first is tried again, which then does not fit.
docs/full-store.md had been given conditions that excused this. They are gone, and it again promises recovery within two minutes of deletions that free room for the largest unsaved actor's changes.

## Cause

Room goes to whichever put comes first. A large save is tried again only every few seconds, and servers free their room a volume at a time.

## Fix

None has been built. A node could refuse its own growing saves while its oldest one would fit, but other nodes would take the room all the same.
A claim must be known to every node, and must lapse when its save cannot fit, or one actor would stop all the others.

## Test

    KNOWN_BUGS=fail go test ./internal/storage/checkpoint -run TestTheRoomThatADeletionFreesGoesToTheSaveThatHasWaited

The mode `tight` of `journal/verify/check.sh` frees enough room in most runs, and passed again when this entry was written.

## Cost

None so far.
