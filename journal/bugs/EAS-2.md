# EAS-2. An idle TLS connection holds up a move (open)

## How it showed

A model that read the changes to the tests found it. Since the fix of KD-15, `TestSecrets` kills the program that keeps a connection alive before it moves the actor. Otherwise the move gets 503.

## Cause

The guest's network cannot tell an answer that has ended from one that has paused, so the call counts as open for 2 minutes.

## Fix

None yet. For a host with egress headers, the proxy sees the answer's end, and could tell the network.

## Test

    HEAVY_KNOWN_BUGS=1 KNOWN_BUGS=fail make test TESTS='-run TestAnIdleConnectionHoldsUpNoMove ./test/secrets'
