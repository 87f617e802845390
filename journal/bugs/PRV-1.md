# PRV-1. A guest that booted just after its tenant was allowed the privilege did not get it

## How it showed

With 500 tenants, `tenant set --privileged` and then an actor's first request gave a guest that was unprivileged until a reboot.
By the same lag, a wake just after a withdrawal could have the privilege for about a second.

## Cause

A start went by the node's copy of the tenants, which gathers changes for 250 µs for each tenant. The capabilities are given only at a boot.

## Fix

A start whose limits ask for the privilege reads the tenant from the registry, and waits until the copy agrees. After 10 s, or if the read fails, it goes by the copy and warns.

## Test

    go test ./test/containers -run TestAStartGoesByWhatItsTenantIsAllowedNow

It failed without the fix.

## Cost

Each start of a privileged actor makes one more read of the registry. Other actors make none.
