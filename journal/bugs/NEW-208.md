# NEW-208. A dying guest could be believed, and saved, because it had waited for RAM

## How it showed

A review of [NEW-100](NEW-100.md) found it by reading. A guest whose server has gone is not saved until it has lived on for a minute ([RUN-2](RUN-2.md)), or for 5 s ([NEW-20](NEW-20.md)).
A guest that waits for a turn in RAM cannot exit, and since NEW-100 that wait has no limit.

## Cause

The doubt ran out by the clock, whether or not the guest could run.

## Fix

The time in which a guest has work to do, and is kept from it for lack of RAM, does not count.

## Test

    go test ./internal/node -run TestADoubtCountsOnlyTheTimeInWhichItsGuestLives

It tests the count of time, and has no real guest. [NEW-182](NEW-182.md) has since replaced the fix and its test with wider ones.

## Cost

On a node that is out of RAM, the save of a guest that has closed its port on purpose comes later, by as long as the guest waits for its turns.
