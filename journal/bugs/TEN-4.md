# TEN-4. A node kept deleted templates in RAM

A model that tested the tenants found it.

## How it showed

A tenant with a command of 190,000 words made, used and deleted snapshots. Each left 4.3 MiB in the node.

## Cause

The cache of templates was bounded only by its count, 16,384.

## Fix

It is bounded by 64 MiB too. A command gets no bound of its own beyond the call's 1 MiB, since that would refuse templates that work today.

This mends only a part. After 200 rounds the heap is 206 MiB larger, where it was 861, and the reproduction asks for under 200.
What holds the 140 MiB beyond the cache has not been found. That is about the stored form of 200 such templates.

## Test

    go test ./internal/registry -run TestTheCacheOfTemplatesIsBoundedByTheirBytes

## Cost

A tenant's large templates can push others' out, whose next wake then reads the registry once more.
