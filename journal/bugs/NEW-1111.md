# NEW-1111. Two retirements at once counted on one spare server

## How it showed

It was found by reading. With one of five servers dead, two commands could each retire a live one, and leave two to take puts. That stops every save.

## Cause

Each command counted the servers that answer, and then marked its own in a separate step. That step counts dead servers too.

## Fix

The mark is written only if the list of servers is still the one that was examined. Otherwise the command looks again.

## Test

    go test ./internal/service/upkeep -run TestTwoRetirementsAtOnceDoNotCountOnOneSpare

## Cost

None.
