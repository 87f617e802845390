# CLI-7. After a sleep of five minutes, the first refusal ended a handle

## How it showed

A server with a handle slept for 310 s. A request to its port woke it, and took 15 s. The handle ended with "the stream was cut, and could not be resumed".

## Cause

The router tries to resume a stream for five minutes from the guest agent's last answer. The sleep counted against those.

## Fix

The five minutes begin at the wake.

## Test

    go test ./test/e2b -run TestHardCases/handle-after-a-long-sleep

## Cost

None.

## Review

Without the fix the test fails, with the message above. Its set-up is now tried again only after a refusal, so the handle still has the SDK's own wait.
