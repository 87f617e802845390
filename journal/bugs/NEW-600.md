# NEW-600. A pause got `not_delivered`, though it had taken effect and ended the hold

It is what [REQ-14](REQ-14.md) left.

## How it showed

A tester of the core cut the link between a router and a node while a pause waited in that node's mailbox. The node made the pause.
The client got 503 `not_delivered`, but the actor was asleep and its hold was gone. That happened in 3 trials of 3, and in 1 of 3 with a frozen router.

## Cause

The router took a pause or a resume for uncertain only once it had heard that the node had taken it up. That event can be lost or late.

## Fix

Every attempt that may have reached a node, and has no verdict from it, makes its request uncertain. Calls and forks already had that rule. The router tries again as before, and only its final refusal changes.

## Test

    go test ./internal/router -run TestAPauseOrResumeThatMayHaveReachedItsNodeIsUnconfirmed

It fails on the code before the fix.

## Cost

A pause, a resume or a move whose node has died, is frozen, or is over 450 ms late with its refusal may get 504 where it got 503.
If the actor has since been rolled back and woken again, one that expects the old count of rollbacks may get 504 where it got 412. Its repeat gets 412.

## Review

No fault was found. The tests of `internal/router` pass, and so do the system tests that expect `not_delivered` for a pause or a move:
`TestPauseQueuesLikeARequest`, `TestARefusedMoveLeavesTheHoldInForce`, `TestADoomedIncarnationEnds` and `TestFullDisk`.
The first two now need their node to refuse within 450 ms of the deadline, as the tests of a refused call always have.
The pauses in `full_store_test.go`, the scenarios' checker and the other callers of a pause or a resume were only read.
The tester's case was run again, and no pause got `not_delivered` in its 6 trials with a fault.
