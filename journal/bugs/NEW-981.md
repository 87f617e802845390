# NEW-981. A move reset a call whose server had yet to close

## How it showed

In [the check of the promises](../promises-check.md), a guest made one call twice. Its answer had ended 0.2 s before a move.

## Cause

The answer had `Connection: close` and a length. The node took the call to be over at its last byte. The guest read on until the close, and got a reset in its place, since the server was slow to close.
The record does not have the time of that close. The server was the recorder, which stood still for a fifth of that run.

## Fix

An answer that announces a close keeps its connection in use until either side closes, for up to 10 s.

## Test

    go test ./internal/sandbox/network -run InUse

## Cost

A move waits up to 10 s if neither side closes.
