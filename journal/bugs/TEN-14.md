# TEN-14. A tenant could keep the admin's creations, forks and snapshots from succeeding

A model that tested the tenants found it.

## How it showed

It made tokens until one shared the admin's series, and then ended that series again and again.

## Cause

All callers were hashed into the same 1,024 keys.

## Fix

Each tenant has 1,024 keys of its own, which are deleted with it.

## Test

    go test ./internal/registry -run TestATenantEndsNoOtherOwnersSeries

## Cost

Up to 1,024 small keys for each tenant. At the upgrade a tenant's series begins again at `0`, which costs its clients one refusal.
