# TEN-17. A deleted actor's last usage was never counted

## How it showed

A model that tested the tenants found it. Five actors computed for 4 s each and were deleted, and their tenant had used nothing. A reboot forgot processor time too.

## Cause

Only a commit added usage, and a deletion copied the record. A reboot read the count after the sandbox's cgroup had gone.

## Fix

The deletion of a held actor always leaves a note, which its holder raises once it learns of the deletion. Notes are added to the total only after a minute, so a repeat counts nothing twice.
A reboot reads the processor time before it closes the sandbox. The event `actor.deleted` still has the usage of the last checkpoint.

## Test

    go test ./test/front -run TestUsageIsCountedUpToARebootAndADeletion

## Cost

One read and one write for each deletion of a tenant's held actor. A reading of usage also reads the notes of the last two minutes.
