# REQ-5. When a router died, an HTTP/1.0 client took its cut-off answer for whole

## How it showed

The node was killed a second into a stream of 300 lines. The client had status 200, 10 lines and a clean end.

## Cause

The router reset the connection only after an error that it lived to see. The kernel closes a dead process's socket cleanly.

## Fix

The socket lingers for zero seconds from the start of such an answer until its clean end, so any earlier close is a reset.

## Test

    go test ./test/requestpath -run TestADeadRouterDoesNotEndAnHTTP10AnswerCleanly

## Cost

Each answer of unknown length to an HTTP/1.0 client costs two more system calls.

## Review

A second engineer read the fix, and found no hole in it. No new attack was run. The reproduction is unchanged but for its mark.
