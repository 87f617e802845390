# KD-55. A rewound guest waited for a timer that never came

## How it showed

A model that checked a record of requests showed this known bug. A timer was set before a snapshot, and fired after it. The rewound guest remembered the timer, and got no call.

## Cause

Timers are in the registry, and in no checkpoint.

## Fix

A snapshot keeps the timers that its checkpoint remembers. So does each fallback, under a key that the commit which makes the fallback writes.
The step that commits a rewind replaces the guest's timers with those. The router's own removal of undone timers is gone. Snapshots and fallbacks of earlier releases have no such list, and nothing could make one.

## Test

    go test ./test/backup -run TestARewoundGuestHasJustTheTimersThatItRemembers

## Cost

A snapshot and a rewind each make one more read of the registry. For an actor that has timers, a commit that makes a fallback takes one failed write and two reads more. That is its first three commits, and then one in 30 s of waking time at most.
