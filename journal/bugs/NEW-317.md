# NEW-317. After a rebuild, an actor that is deleted while a store server restarts is never freed

## How it showed

The tester of the operator's tools found it. Actors were made after a rebuild, and deleted while one server was down for 6 s. Repair then copied their packs back to three servers. That breaks promises 91 and 179.

## Cause

A deletion leaves an absent server's copies to repair. A rebuild drops the keys by which repair knows that an actor of an older template is gone.

## Fix

It is open, and no fix has been tried. The note of garbage could stay until every server has answered its deletions.

## Test

    KNOWN_BUGS=fail go test ./test/scripts -run TestADeletionDuringARestartFreesItsRoomAfterARebuild

## Cost

None so far.
