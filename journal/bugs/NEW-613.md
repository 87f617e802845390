# NEW-613. An E2B pause that was refused for a rollback paused the sandbox all the same

## How it showed

The fourth tester of the clients found it. After a node was killed, `pause()` failed with 410, and yet the sandbox was `paused`: its timeout had stopped, and the next call got 502.
Its processes went on running. That breaks promises 147 and 155.

## Cause

A pause marks the sandbox first, so that no call can run between its save and its mark. Only the save compares the count of rollbacks.

## Fix

A pause that meets a crash takes its mark back before it reports the crash. If it cannot, its answer is 504.

## Test

    go test ./internal/gateway/e2b -run TestAPauseThatMeetsACrashLeavesTheSandboxRunning

## Cost

Such a pause writes to the registry once more. Another client can see the sandbox as paused until it has.

## Review

On a real cluster whose nodes had been killed, three pauses got 410, 204 and 409. The sandbox was running after the first, and paused after the second.
By reading, if two pauses meet the same crash at once, both could get 410 while the mark stayed.
The one that made the mark now gets 504 in that case, as `TestAPauseThatCannotTakeItsMarkBackSaysSo` shows.
