# KJ-2. A sound guest was locked out after one crash during a split request

## How it showed

A model that tested old suspects followed a guest's log, which had a request split. After a crash, the next request made the guest exit, and it got `needs_reboot`.

## Cause

Any exit during the trial of a split head was blamed on the split.

## Fix

The lock is there to bound repeated outbound calls. So an exit is fatal only if the guest has called out since its wake, or has been given no request.
A guest that exits by itself with no call is locked once it is watched before its requests, after three exits.

## Test

    go test ./internal/router -run TestAGuestThatExitsFromASplitHeadIsNotWokenAgain

That test had the guest locked by this very sequence. It now wants it to survive that, and to be locked once it has called out.

## Cost

A doomed guest that makes no call can spend three request ids before it is locked, where it spent one.

## What else was considered

To lock only a head that was split for an outbound call. A request that the log has split can call out later, and would repeat that without bound.
