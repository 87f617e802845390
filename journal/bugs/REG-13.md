# REG-13. A registry that once reached its quota never took a write again

## How it showed

With etcd's alarm of no space raised, no actor could be deleted, and after a restart nothing could connect.

## Cause

At its quota etcd refuses every transaction that puts a key, and a deletion of an actor puts several. Nothing cleared the alarm.

## Fix

etcd's quota is off, and the leader clears any such alarm that it finds. A member that has 8 GiB in use says so in each answer, and clients then refuse what would add
to the registry: actors, forks, templates, secrets and lists of egress. A full registry is compacted every 10 s, so deletions soon give room back.

## Test

    go test ./internal/registry -run TestARegistryThatOnceMetItsQuotaTakesWritesAgain
    go test ./internal/registry/server -run TestAFullRegistryRefusesCreationsAndTakesDeletions

## Cost

Creations stop at 8 GiB in use, where all writes used to stop at a file of 16 GiB. The actors that exist can still grow their records and timers, within their own limits,
so only the disk bounds the file. The tests lower the limit, and a registry of 8 GiB was not tried.

## Review

A full registry still took new tokens, which a tenant can ask for without limit, and etcd's quota no longer stops that. It now refuses them.
`TestAFullRegistryRefusesCreationsAndTakesDeletions` has that case. The reproduction is unchanged.

Creations in bulk did not ask whether the registry was full. That was found and fixed with [KNO-6](KNO-6.md), whose reproduction registers its actors in bulk.
