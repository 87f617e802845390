# REG-17. `torpor up` did not start on members' folders that had been copied one after another

## How it showed

The three members' folders were copied 2 s apart while the cluster ran, and were put back later. `torpor up` waited for two minutes, and ended with "Start the registry's members first".

## Cause

The newest copy has higher counters for the other two members. Both take their disks for old ones, and wait for a quorum to readmit them, which one member cannot be.

## Fix

A member shows that wait by a file in its folder. When `torpor up` sees two, it reads the whole catalog, and must hear from every store server. Only then does it
stop the members, move each one's data to `set-aside-TIME` in that member's folder, start them empty, and rebuild. If the catalog cannot be read, it says so and moves nothing.

## Test

    go test ./test -run TestUpRebuildsFromMembersThatWereCopiedOneAfterAnother

## Cost

That start is a rebuild, so every actor's count of rollbacks rises. The folders that are set aside stay until the operator deletes them.

## Review

A second engineer saw the test fail on the old programs, with "Start the registry's members first", and pass on the new ones. Only its mark has changed.
