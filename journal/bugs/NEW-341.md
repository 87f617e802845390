# NEW-341. Timers of one actor that are due together fire one at a time, and late

## How it showed

The second tester of the clients found it, with no fault. Of 64 timers for one moment, the last came 16 to 18 s late, though the guest
answered each at once. Of 8, it came up to 3.9 s late. A single timer came 0.2 s late. That breaks promise 121.

## Cause

A node looks for due actors every 250 ms, and then claims and fires one timer of each. The next waits for the next look.

## Fix

It is open, and no fix has been tried. A firing could go on to the next due timer of its actor. Each call would still wait for a
checkpoint.

## Test

    KNOWN_BUGS=fail go test ./test/scripts -run TestTimersThatAreDueTogetherFireOnTime

## Cost

None so far.
