# SUI-2. Four planted bugs were no longer caught

## How it showed

A model that ran the project's own checks found that `make test-planted` missed four of its 240 bugs. Each one's test passed with the bug planted.

## Cause

For `log-is-excused-by-a-rebuild`, a rebuild now checks the logs before it changes anything, so the old test never reached the seal's own refusal.
Why the other three tests stopped noticing was not traced. A second guard that hides the first is likely.

## Fix

The product is unchanged, and so are the four old tests. Each planted bug now names a test that catches it.

| planted bug | its test | what that does |
|---|---|---|
| `log-is-excused-by-a-rebuild` | `TestARebuildRefusesALogThatIsLostAfterItsCheck`, which is new | It kills a keeper between the check and the seal. |
| `copy-of-a-node-shares-its-store` | `TestALoneNodeRefusesAFolderThatIsLocked`, which is new | It holds the folder's lock, as a frozen node does. |
| `deliver-leaves-the-record-saved` | `TestWhatACrashLoses` | It tests the policy alone, with no node. |
| `attempt-is-delivered-under-any-fence` | `TestNextOffersTheActionsThatAreDueInOrder` | It tests the policy alone, with no node. |

## Test

A run of these four planted bugs caught all four. The others were not run again. The new test of `claimStore` covers a folder, and not a bucket.

## Cost

None to the product.
