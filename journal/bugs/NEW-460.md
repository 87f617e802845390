# NEW-460. A request that had run got 404, if its actor was deleted while the router tried again

## How it showed

The third tester of the core found it. A node ran a request, its packets to the router were lost, and the connection was reset. While the router tried again,
somebody deleted the actor. The client got 404, though the guest may have made outbound calls. That breaks promises 54 and 83.

## Cause

After an attempt whose outcome was unknown, the router turned only `not_delivered` and `overloaded` into `unconfirmed`.
`not_found` passed as it was. So did `state_lost`, for a pause or a reboot whose earlier attempt had taken effect.

## Fix

After such an attempt, a guest's request gets `unconfirmed` in place of `not_found`. Any other call gets it in place of `state_lost`,
if the actor has had another incarnation since, so that the attempt may have come before the rollback. These refusals stay, since they are true:

- A request that a node had only queued, and has turned back, gets 404.
- A pause, a resume, a reboot, a fork or a change of limits gets 404, because nothing that it did is left.
- A guest's request gets `state_lost` only once the node has found that its id is unspent.

## Test

    go test ./internal/router -run 'TestARequestThatHasRunIsNotRefusedAsNotFound|TestARebootThatHasHappenedIsNotRefusedAsStateLost'

## Cost

A request that was sent to a node which then died, and whose actor is deleted meanwhile, gets 504 even if it never ran. Its repeat gets 404.

## Review

Both tests fail with their half of the fix undone, and the rewritten planted bug `lost-attempt-is-called-undelivered` is still caught.
The rule for `state_lost` was checked only by reading. A pause that takes effect raises the fence, so a later crash or reboot raises it further.
A reboot is known by its key, a fork by its targets, and a change of limits ignores the count. A request with no lost attempt still gets 404.
