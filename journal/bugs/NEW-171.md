# NEW-171. One token's flood of lists had another's lists refused on a full router

## How it showed

The review of [SEC-4](SEC-4.md) suspected it. With 200 lists of one token waiting, most of a bystander's got 429 after 5 s.

## Cause

Every waiting list had the same chance at the one spare place.

## Fix

Lists wait for that place in a line, in which each token has at most one.

## Test

    go test ./internal/gateway/api -run TestAFloodOfListsKeepsNoOtherTokensListOut

## Cost

The place can stand empty for 10 ms between two lists. Five tokens whose lists each keep it for a second can still use up a sixth's patience.

## Review

A second engineer found no way round the fix by reading. The test fails without the fix, and passed 40 times under the race detector, on one processor and on 32.
