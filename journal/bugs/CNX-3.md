# CNX-3. A deletion of an E2B template that got 409 had deleted its other tags

## How it showed

A model that tested the clients found it. A sandbox used the last of three tags, and the refused deletion took the other two.

## Cause

The tags were deleted one by one, until the first refusal.

## Fix

All are checked first, and then deleted in one transaction. Over 64 tags take several, and a sandbox that is made between those makes the answer 504.

## Test

    go test ./test/templates -run TestE2BsSDKBuildsTemplates

## Cost

One more read for each tag.
