# NEW-313. A short outage of the store makes a response's timers be refused

## How it showed

The tester of the core found it. A guest named 20 timers in each of twelve responses, while two store servers were down for 12 s. The last four got `Torpor-Timer-Error`, and the timers kept their old times.
That breaks promises 119 and 124.

## Cause

An old version of a timer stayed until a checkpoint held the new one, and `checkGuestLimits` allowed 192 versions. Deliveries go on while saves fail.
A cancelled timer stayed in the same way, and still counted as a name. So a guest with 64 timers could not swap one for another, even with no fault.

## Fix

Each version now says in which epoch it was set, and in which it was replaced or cancelled (`internal/registry/guest_timers.go`). So it is known which checkpoints remember it.
Only three can be restored: the head, the one before it, and the cut that is being saved (`restorable` in `internal/node/timers.go`). A version that none of them remembers goes at once.
A name therefore has at most four versions, however long the outage lasts, and the limit is now six for each name. A cancelled timer does not count as a name.

To merge only the versions of one epoch would not do, because a save that fails begins a new epoch every second.

The limit remains as a bound on the registry. A crash leaves the versions that it has undone, until a response that names them is saved. So a guest with 64 timers can still reach it,
if it crashes about five times between setting them all and the save, with other checkpoints in between, and no such response is saved meanwhile.

## Test

    go test ./test/scripts -run TestAnOutageOfTheStoreRefusesNoTimer
    go test ./internal/router -run TestTimersThatWaitForACheckpointAreNotRefused
    go test ./internal/registry -run TestAnOldTimerStaysOnlyIfACheckpointRemembersIt

## Cost

A response that only cancels timers makes one more write to the registry. A stored timer has two more numbers, which older data may lack, and an actor may keep twice as many versions.

## Review

A second engineer read which checkpoints can be restored, and found no way to lose a timer that the guest remembers. Guests that crashed on a real cluster showed two refusals.
One crash in a swap of names made every later move be refused, which is [NEW-410](NEW-410.md), and is fixed. The remainder above is real, and is [NEW-411](NEW-411.md).
