# NEW-15. A stranger's large heads had a bystander's signed URLs cut off

## How it showed

During the attack of [SEC-1](SEC-1.md), 91 of 113 signed URLs from another address lost their connections.

## Cause

A signed URL has shown no token while it waits for its search. The listener closed the oldest of all such connections, whatever their size.

## Fix

Those with large heads are closed first. In the same attack, all 94 signed URLs were then answered.

## Test

    go test ./internal/gateway/listener -run TestLargeHeadsAreShedBeforeAnOlderSmallOne

## Cost

None was measured. A stranger who opens thousands of small connections during one search can still have it cut off.
