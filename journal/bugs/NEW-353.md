# NEW-353. Two retirements at once can leave too few store servers

## How it showed

The second tester of the operator's tools found it. Two of four servers were retired at the same moment, and neither command was refused.
A durable request then got no answer, until a retirement was cancelled. No data was lost.

## Cause

`markRetiring` counts the servers that stay, and then marks its own, with no condition that the list is unchanged.

## Fix

It has the same cause as [NEW-376](NEW-376.md), whose fix made the count and the mark one transaction.

## Test

    go test ./test/scripts -run TestTwoRetirementsAtOnceLeaveThreeServers

## Cost

None.
