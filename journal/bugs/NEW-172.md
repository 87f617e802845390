# NEW-172. Each E2B stream could hold 48 KiB that was not counted

## How it showed

The review of [SEC-7](SEC-7.md) found it by reading. A guest that never finishes a message makes each of its streams hold more than twice what it was charged.

## Cause

Only an unusually large message was charged, so that an ordinary command is never refused in the middle.

## Fix

Each stream is charged for a usual message before it begins, so a refusal means that nothing has run.

## Test

    go test ./internal/gateway/e2b -run TestAStreamIsChargedForAUsualFrameBeforeItBegins

## Cost

A token can have fewer streams open at one router: about 1,000 on the smallest, where it had 2,500.

## Review

A second engineer found no way round the fix by reading. The test fails without the fix, and passed 40 times under the race detector, on one processor and on 32.
