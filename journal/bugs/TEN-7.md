# TEN-7. A deleted tenant's token could use the admins' private templates for a second

A model that tested the tenants found it.

## How it showed

Just after a tenant was deleted, its token made an actor of a private template through another router, and read its variables.

## Cause

A router learns of a deletion within a second. Meanwhile the registry took the owner from the name's prefix, which was now the admins', or the next tenant's.

## Fix

The read that finds a name's owner also reads the caller's tenant, and refuses one that has gone. The writes of actors, secrets, templates and webhooks are conditional on that too, since the deletion may come after the read.

## Test

    go test ./internal/registry -run TestADeletedTenantsTokenWritesNothing

## Cost

A tenant's write has one more condition, and its change to a secret or a webhook one more read.
