# TEN-23. After its limits were lowered, a tenant made new actors with the old ones

A model that tested the tenants found it.

## How it showed

With limits of 256 MiB and no egress, a tenant's forks, and the actors of its snapshots, had 4 GiB and `*`.

## Cause

Only the actors of another owner's template were checked against the limits. The rest were taken to have been checked before.

## Fix

`Ceiling.CheckNewActor` checks each actor that any token but an admin's makes for a tenant, from a template, a snapshot or a fork. A snapshot itself is not refused, since it saves work and runs nothing.

## Test

    go test ./test/front -run TestLowerLimitsHoldForEverythingNew

## Cost

If an admin has given one of a tenant's actors or templates more than the tenant's limits, the tenant must now ask for lower ones when it forks or uses that.
