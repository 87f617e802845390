# NEW-395. New machines found a second cluster if every store server with data is down

## How it showed

This is what the fix of [NEW-301](NEW-301.md) leaves. Its author described it, and its reviewer added the test.
The registry has been emptied, every store server with data is down or cut off, and a node and three store servers start on empty folders.
The node answers 404 for real actors. The writes that it confirms are lost when the first cluster is brought back. That breaks promises 84, 188 and 189.
`TestASecondClusterDoesNotHarmTheFirst` plays it with real processes.

## Cause

Every process that runs has just what it would have in a first deployment, which founds a cluster with no further step.

## Fix

It is open. No fix is possible while a first deployment needs no step of its own, and NEW-301 says why we did not require one.
[registry.md](../../docs/registry.md#a-second-cluster) says how to get the first cluster back.

## Test

    KNOWN_BUGS=fail go test ./internal/daemon -run TestNoClusterIsFoundedWhileTheServersWithDataAreDown

## Cost

None so far.
