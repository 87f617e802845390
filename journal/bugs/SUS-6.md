# SUS-6. A trial's processor time and traffic were in nobody's usage

A model that tested the guards between tenants found it.

## How it showed

A command computed for 5 s and fetched 20 MiB in its trial. The tenant's usage rose by 55 ms and 473 bytes.

## Cause

The trial was closed without a look at its counters.

## Fix

They are added to the record, in the commit or in the step of a refusal. A trial still takes no worker.

## Test

    go test ./internal/router -run TestARefusedTrialIsCountedAsFarAsItWent

## Cost

None.
