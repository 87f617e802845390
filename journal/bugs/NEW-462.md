# NEW-462. A timer that had been put off or cancelled fired at its old time, if that save was slow

## How it showed

The third tester of the core found it. A guest put a timer off by an hour, 15 s before it was due, while two store servers were frozen.
When they thawed, the client got its answer, and the guest then got the old timer's call. Nothing had crashed. That breaks promise 120.

## Cause

The old version stays until the answer is saved, in case of a crash, and so it was fired. Its call waited for that very answer, and was then delivered.

## Fix

Just before it delivers a timer's call, the actor's node asks the registry whether that timer still exists. If not, it refuses the call, and the firing node ends its claim.
A repeat of a call that has run is answered from the ledger first, as before.

## Test

    go test ./test/scripts -run TestATimerThatWasPutOffDoesNotFireAfterASlowSave

## Cost

Each timer's call makes one more read of the registry.

## Review

The reviewer read it, and found no other cause of a `conflict` for a timer's call. Timers still fire on a real cluster, as the review of [NEW-341](NEW-341.md) says.
The test failed if a busy machine took 10 s over the save that first sets the timer. The reviewer had it set the timer again in that case.

A second reader found that this could hide the bug. To set the timer again is to put it off, and the test ignored the calls before its last try.
Each try now has a new actor, whose timer is set once, and the test looks at all of that actor's requests. With a second try forced,
it failed on a build without the fix, and passed with it.
A third helper read this last change, and ran it. The fault, its timing and both assertions are those of the first test, and no call is ignored.
