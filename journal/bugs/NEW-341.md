# NEW-341. Timers of one actor that are due together fire one at a time, and late

## How it showed

The second tester of the clients found it, with no fault. Of 64 timers for one moment, the last came 16 to 18 s late, though the guest
answered each at once. Of 8, it came up to 3.9 s late. A single timer came 0.2 s late. That breaks promise 121.

## Cause

A node looks for due actors every 250 ms, and then claims and fires one timer of each. The next waits for the next look.

## Fix

It is partly fixed. The node that gets the answer to a timer's call now goes straight on to that actor's next due timer (`fireNext`).
The last of 64 came 2.1 s late on a quiet machine, where it had been 16 s.

The rest is open. Each call still waits for the save of the one before, since only that ends the claim. We weighed sending all of the due calls at once,
so that they share a save. But a timer that an earlier call cancels would then still fire, which is worse than to be late.

## Test

    go test ./internal/daemon/timer -run TestTimersThatAreDueTogetherNeedOnlyOneLook
    KNOWN_BUGS=fail go test ./test/scripts -run TestTimersThatAreDueTogetherFireOnTime

The second allowed 5 s, and passes with that. It now allows 1 s, so that it shows what is left.

## Cost

Each answered call makes one more read of the registry.

## Review

The script's limit went from 5 s to 1 s, and nothing else in that case changed, so it is stricter. Promise 121 says about 250 ms plus the wake, so 1 s asks for no more than that.
The test is marked, and cannot fail the suite. On a real cluster of three nodes, a guest kept two repeating timers while it moved and cancelled four more
for 70 s. None was lost, and none came early or twice.
