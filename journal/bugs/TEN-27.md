# TEN-27. An admin's new template under a full tenant's names was not refused

A model that tested the tenants found it.

## How it showed

An admin's actor for a full tenant got 403 `over_quota`, and its template got 201.

## Cause

The quota that was checked was that of the caller's tenant.

## Fix

The registry checks that of the name's owner, when a template is begun.

## Test

    go test ./internal/registry -run TestNotEvenAnAdminGivesAFullTenantATemplate

## Cost

A new template reads the registry once more.
