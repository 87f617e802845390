# KD-30. A guest whose cold pack is gone waits for ever (open)

## How it showed

A model that read [the cold tier's design](../cold-tier.md) listed it.

## Cause

No failure of a cold read counts as a loss.

## Fix

None is possible within the promises. Promise 475 says that such a guest waits, and that a cold pack which seems missing is never taken for lost. Promise 368 says that a confused bucket rolls no actor back.
A bucket that has lost a pack answers as one does that will have it again tomorrow. So any limit on the wait ends some guest that would have gone on. A reboot or a deletion ends the wait.

A wake that waits now says so when the bucket answers and lacks the pack, in the detail of its 503 (`TestAWakeThatWaitsIsToldThatItsColdPackIsGone`). A guest that has already woken still waits with no word.

## Test

    go test ./internal/storage/checkpoint -run TestTheWaitForAColdPackThatIsGoneEnds

It is marked, and shows an open that still waits after 10 minutes. It cannot pass while those promises stand.

## Cost

None.
