# DSG-13. A tenant's rewind brought back memory and a host that an admin had withdrawn

## How it showed

A model that reviewed the design suspected it, and one that tested the operator's tools showed it. After an admin's rebase onto a small template, the tenant rewound its actor to 1 GiB and the old host.

## Cause

Only a rebase checked the tenant's ceiling. A rewind can change the template too.

## Fix

Both call `checkOnto`, which checks the token's right and the ceiling.

## Test

    go test ./internal/registry -run TestATenantsRewindToAnotherTemplateKeepsToItsCeiling

## Cost

Such a rewind reads the tenant's account.
