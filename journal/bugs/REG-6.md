# REG-6. A record of an absence on one old disk made a sound member give up its log

## How it showed

B's disk was copied while C was late for a restart. C came back, and later got a new disk. When B came back with the copy, C gave up its log, and the registry had no quorum again.

## Cause

Only C's own disk knew that C had compared its log with that absence. Its new disk believed the absence, and its log had long since passed the absence's end.

## Fix

A member that drops an absence remembers that it was settled. A member that joins afresh learns all the settled absences from the others, before it has a log that one could condemn.

Withholding absences until their holder's disk has been found sound would not do. If the third member is lost, the holder needs the absent one for that check,
and cannot count it until it has heard of its absence.

## Test

    go test ./internal/registry/server -run TestAnAbsenceOnAnOldDiskCondemnsNoSoundMember

## Cost

Each member keeps 26 bytes for each absence that there has ever been. Joining afresh takes one more round of calls.

## Review

A member that joined afresh asked the others only once, so one lost call left it without the settled absences, or without its founding's id. It now asks until a majority of all the members have answered.
It needs as many to get its vote, so that costs no availability. `TestAMemberThatJoinsAfreshWaitsToHearOfTheSettledAbsences` fails without that.
The random faults of [REG-5](REG-5.md) included disks that were copied during an absence. The reproduction is unchanged.
