# NEW-680. A pause cut a durable answer that the guest had finished

The fix of [NEW-601](NEW-601.md) caused it.

## How it showed

The reviewer of that fix had a guest end a durable answer during a cut of 4 s, in which the time of a pause ran out. The nodes had stand-in guests.
The client got `interrupted` in 4 trials of 4. It got its answer in 2 of 2 without that fix, and in 4 of 4 with this one.

## Cause

An answer that ends during a cut waits for that cut, and its exchange counts as working until then.
The actor looked for open streams as soon as the cut was over, and took that answer for one. A drain and a shutdown do the same.

## Fix

The exchange notes that its answer has ended before it waits. It is then spared as any finished answer is.

## Test

    go test ./internal/node -run TestAnAnswerThatWaitsForACutIsNotTakenForAStream

It fails on the code before the fix.

## Cost

Each answer that is kept takes the node's lock once more. The time was not measured.

## Review

A second helper read the change, and ran nothing. An answer that is being kept is now treated as one that has ended, so the limits on those still apply to it.
