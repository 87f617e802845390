# TEN-4. A node kept deleted templates in RAM

A model that tested the tenants found it.

## How it showed

A tenant with a command of 190,000 words made, used and deleted snapshots. Each left 4.3 MiB in the node.

## Cause

The cache of templates was bounded only by its count, 16,384.

## Fix

It is bounded by 64 MiB too. A command gets no bound of its own beyond the call's 1 MiB, since that would refuse templates that work today.

That left 206 MiB after 200 rounds, of 861. A profile of the heap showed the rest in the registry's member: etcd keeps its last 5,000 entries in RAM, whatever their size.
A patch now bounds those by 64 MiB too. Up to 100 more wait for the next trimming.

## Test

    go test ./internal/registry -run TestTheCacheOfTemplatesIsBoundedByTheirBytes
    go test ./test/front -run TestDeletedTemplatesLeaveANodesRAM

## Cost

A tenant's large templates can push others' out, whose next wake then reads the registry once more.
A member that falls over 64 MiB behind needs a snapshot.
