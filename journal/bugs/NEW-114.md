# NEW-114. No client could connect to a registry whose writes took over 2 s

## How it showed

The audit's inventory called it U9: `torpor store check` once failed to connect for 15 s, on a swamped machine. We reproduced that with a member that delays its answers. Whether it was the cause that day is not known.

## Cause

To connect is a write, and each try was cut off after 2 s. Any other call gets 5 s for each attempt.

## Fix

Every try but the first gets those 5 s.

## Test

It failed before the fix.

    go test ./internal/registry -run 'TestAClientConnectsToARegistryWhoseWritesAreSlow'

## Cost

"Waiting for the registry" is logged every 5 s, and no longer every 2 s.

## Review

A reviewer saw the test fail without the fix.
