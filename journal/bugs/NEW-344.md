# NEW-344. When a router died, the client of an upgraded connection saw a clean end

## How it showed

The second tester of the clients found it. Nodes were killed under echoing connections, and five clients got a clean end without the last
bytes. Pauses, moves and drains always gave a reset. That breaks promise 58.

## Cause

The kernel closes a dead process's socket cleanly. [REQ-5](REQ-5.md) had mended that only for HTTP/1.0.

## Fix

The socket of an upgraded connection also lingers for zero seconds until its clean end.

## Test

    go test ./test/requestpath -run TestADeadRouterDoesNotEndAnUpgradedConnectionCleanly

## Cost

Each upgraded connection costs two more system calls.

## Review

The tester wrote the fix. The reviewer of the request path looked for a reset where the end should be clean, and found none. That included
300 connections that closed in either order, and a client that read the guest's last 900 KB only after 12 s.
