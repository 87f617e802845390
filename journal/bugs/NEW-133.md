# NEW-133. An actor whose saves kept failing was crashed, and lost acknowledged work

The audit's inventory called it G8.

## How it showed

A sandbox that had no descriptors left refused 300 saves, and was then killed. An actor whose save could not read a part of its last checkpoint's index was crashed at once. Both were rolled back.

## Cause

Both crashes were meant to stop an actor from acknowledging what it was bound to lose. But either cause can pass, and an actor whose save is overdue already gets no more requests.

## Fix

Neither is a crash any more. The actor keeps its work, its save is tried every second, and its requests are held and refused with the cause, as on a full store.
A reboot saves its files. The node does not reboot it by itself, since only a client may give an actor's memory up.

Damage still ends an incarnation that has no unsaved work, and one whose own changes were damaged after they had spilled to the disk. Those bytes have no other copy, so no save could ever hold them.

## Test

    go test ./internal/sandbox/gvisor -run TestAGuestOutlivesSavesThatItsSandboxRefuses
    go test ./internal/router -run 'TestASaveOutlastsDamageInTheStore|TestASaveThatMeetsDamageEndsTheIncarnation'

The first replaces `TestAGuestThatCannotBeSavedCrashesInTheEnd`, which demanded the loss. The stand-in of the last now gives the error that a spilled page gives.

## Cost

If the cause never passes, the actor no longer recovers by itself. It holds its RAM until somebody reboots or deletes it, or its node [stops](NEW-195.md).
`torpor_actors_save_overdue` counts it. If the damage is in the index of its files or in its ledger, a reboot cannot be saved either.

## Review

Such an actor kept its node from ever stopping, which [NEW-195](NEW-195.md) mends. The new gVisor test fails at the 300th save without the fix, and now also checks the kind of error.
The test that it replaces demanded a crash so that the actor would stop acknowledging work. The hold on an overdue actor's requests does that now.
`TestASaveThatMeetsDamageEndsTheIncarnation` has all its assertions, and still catches the planted bug `damaged-save-is-tried-for-ever`.
