# DAS-4. With every store server dead, the errors blamed the registry, and `status` printed no actors

## How it showed

A model that tested the dashboard found it. All store servers were killed. Errors named the registry, `torpor status` counted 0 actors, and a token for reading could not sign in.

## Cause

The look itself did the harm. `Registry.Members` opens a connection of its own to each member, and that counted as a new connection of the pool's.
So each `torpor status`, and each examination for the page, made the node think that it had lost touch with the registry. It then read nothing until it had checked against the store, which was dead.
The first guess, a silence between heartbeats, was wrong. A print at each loss showed the count of connections rising by three.

Apart from that, every timeout of a registry call was put down to the registry, and `status` printed a count that it did not have.

## Fix

Those connections no longer count. A call that was waiting for the store says so. `status` prints `unknown` for such a count, and takes its problems from the overview if the members cannot be listed.
A node that has really lost touch still refuses tokens that can be revoked, since an old registry may lack a revocation. That refusal, and the router's for a held request, still name only the registry.

## Test

    go test ./internal/registry -run TestALookAtTheMembersIsNoLossOfTouch
    go test ./cmd/torpor -run TestADeadStoreIsNotBlamedOnTheRegistry

## Cost

None. A watched cluster makes fewer checks of the catalog.
