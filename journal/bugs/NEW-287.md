# NEW-287. A call that the Go client has given up can arrive late, and undo a later one

## How it showed

The tester of the clients read it in the code while it found [NEW-286](NEW-286.md), and a test then showed it for a creation. That breaks promise 105.

## Cause

A retrying client repeats creations, changes of limits and deletions through another router. The first attempt may still be on its way, and names only an id or a name.

## Fix

It is open, and only the deletion of an actor has been fixed. A call could carry the registry's revision as its client last saw it,
and be refused if its target has been created, changed or deleted since. For a creation, that needs the time of the id's last deletion to be kept.

## Test

    KNOWN_BUGS=fail go test ./test/front -run TestALateCreationBringsNoActorBack

## Cost

None so far.
