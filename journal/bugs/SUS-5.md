# SUS-5. A rebase's trial kept the hosts and the privilege that a call had taken away

A model that tested the guards between tenants found it.

## How it showed

A `PATCH` took both away during a trial, and got 200. The trial went on mounting and calling out.

## Cause

The change went only to the halted instance. Nothing outside one function knew of the trial's.

## Fix

[The trial](../trial.md) is started by the code that starts every guest, so it follows its tenant's privilege. A change of limits reaches it before that call is answered.

## Test

    go test ./internal/router -run TestAChangeOfLimitsBindsATrial

## Cost

A change of limits waits while a trial's sandbox starts.
