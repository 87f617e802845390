# TEN-21. A full tenant's repeat was told that it had not been delivered

## How it showed

A model that tested tenants found this. A durable request got 200, and its repeat `over_quota`.

## Cause

The quota was checked before the id was looked up.

## Fix

A request that the quota would refuse is looked up first, in the incarnation's ledger or the head's, with no wake. Only a repeat goes on.

## Test

    go test ./internal/router -run TestARepeatIsAnsweredThoughItsTenantIsFull

## Cost

A refusal for a sleeping actor reads its manifest and one bucket of ids.
