# KE-51. One held load can stop all of a guest's threads

It is still open.

## How it showed

A model that audited the changes to the tests saw that `TestFaultsAreServedConcurrently` lets a held fault go, since the old form had hung.

## Cause

It is known in part. We read the pager's stacks in six stalls. In each, a second fault was waiting in `beginLoading` for pages that the held load had claimed, and the pager's two other channels were idle.
So the pager does not serve one fault at a time. The guest has two processors, and both waited for one load. We did not find out whether they wanted one page, or whether that load had read ahead into the other's.

## What was tried

| the guest's processors | the host's | stalls |
|---|---|---|
| 2 | 32 | 0 of 50 |
| 2 | 2 | 16 of 200 |
| 4 | 4 | 0 of 120 |
| 4 | 2 | 1 of 68 |

We guessed that a processor for each of the four readers would end the stalls. The last row shows that asking for four is not enough, so the test has the old two, and a mark.

## Test

    go test ./internal/sandbox/gvisor -run TestAGivenFaultIsOvertaken
