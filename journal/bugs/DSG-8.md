# DSG-8. Retention deleted a sandbox that was in use

## How it showed

A model that reviewed the design suspected it. A test of the registry showed it. It was not played on a cluster, since a retention lasts an hour at least.

## Cause

The retention counted from the pause alone, and Torpor's own API can run a paused sandbox.

## Fix

The deletion looks at the record that it would delete. If the actor is awake, or has been used since the count began, the count begins again at that use, on both clocks.
The first try went through the usual change of a workspace. That set the timeout's timer again, which would have paused the actor in use.

## Test

    go test ./internal/registry -run TestARetentionSparesASandboxThatTorporsOwnAPIUses

## Cost

No use writes anything more, so `expiresAt` moves only when the retention comes due. A sandbox that was busy until its pause costs one more write, and is kept for some seconds more.
