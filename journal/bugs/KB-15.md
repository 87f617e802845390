# KB-15. A timer that the guest had cancelled was called after a crash

## How it showed

It was known from the design. The crash came between the save of the cancellation and the removal of the timer. It is also KE-32.

## Cause

The timer knew only the epoch in which it was replaced, so nobody could tell later whether a crash had undone that.

## Fix

It also has the seq of the request that replaced it. If the head holds that request, the timer is neither called, listed nor exported. A request that a restore may have undone counts as undone.
The older pages of `lost` are now read too, which closes what [DR-9](DR-9.md) left.

A call that was cut still comes again under a new id. No fix is possible there: nobody but the guest knows whether it did the work, and to leave the call out could lose a timer.

## Test

    go test ./internal/registry -run TestACancelledTimerIsCalledOnlyIfTheCancellationWasUndone

## Cost

Each timer's call to an actor with over 32 lost ranges makes one more read of the registry.

## What is left

`TestATimersCallThatACrashHasCutComesAgainWithItsNameAndSeq` shows the new id. The old one is spent, so a call that kept it would be refused, and the timer lost.
A second reading weighed showing the guest the old id while the ledger takes a new one. That would deliver one id twice, against promise 4, and the name and the seq already serve. It is F4 of the failure model.
