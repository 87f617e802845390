# NEW-282. A loud command woke its sandbox after a pause through another router

## How it showed

The tester of the clients found it, with no fault. In 4 of 8 pauses the SDK said `paused`, while the sandbox ran on and its handle got megabytes more. That breaks promise 155.

## Cause

After each MiB, and after a refusal, a stream asked for more without looking at the sandbox. Only a pause on the same router ended it.

## Fix

A stream now looks before each of those requests.

As with any call, a request can pass that look just before the pause, and be delivered just after it. It then wakes the sandbox, and the stream ends at its next look.

## Test

    go test ./internal/gateway/e2b -run TestAStreamDoesNotWakeASandboxThatAnotherRouterHasPaused

## Cost

One read of the registry for each MiB of a command's output. It was not measured.

## Review

The first case was run again. The sandbox stayed asleep in 10 of 10 pauses, and in 3 of 3 with a stalled reader on another router.
With a stalled reader on the pause's own router it still woke, which is [NEW-290](NEW-290.md).
By reading, the fix has one more cost: while the registry does not answer, each MiB waits for that read to time out.
