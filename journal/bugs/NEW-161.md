# NEW-161. A router that died in an E2B `fork` left actors with no timeout

## How it showed

The audit's inventory called it D16. It was found by reading. The test ends a router's call just after 100 forks have been made, and none of them had a timer.

## Cause

The forks are made in one transaction, and each becomes a sandbox, with its timeout, in a later one. Nobody knows their ids until then, so nothing ever deleted them.

## Fix

The forks' transaction gives each a timer that deletes it, 10 minutes after the longest that the call can take. The step that makes a fork a sandbox replaces that timer with the sandbox's own.
The whole workspaces are not written in that transaction, since 100 of them with their index would pass the registry's limit on operations.

## Test

    go test ./internal/gateway/e2b -run TestTheForksOfARouterThatDies

## Cost

A fork reads the service clock once more, and writes two more keys. A message between nodes has a new field, so the protocol's version is raised.

## Review

The test fails without the timers. The expiry reaches the node that holds the source, and the router's later tries. If the timer fires before a fork has become a sandbox, that step fails, and the client is told.
