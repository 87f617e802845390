# SUS-1. Each fork of a fork added its ancestors' bytes to a tenant's usage

## How it showed

A model that tested the guards between customers rewrote 20 MiB, forked, and deleted the source, again and again. The tenant became `full` at 384 MiB, with one actor and 96 MiB in the store.

## Cause

A fork inherited its source's whole figure, with all that the source had inherited. Its pin keeps only the packs that the checkpoint names.

## Fix

A fork counts the sizes of those packs, without its template's. The same trial ends at 66 MiB, with 64 MiB in the store.
A pin has no sizes, and a record no longer has the root that a fork began with, so an older fork's figure cannot be made exact. The tenant's sum takes it as at most 4 MiB for each pack of the pin.

## Test

    go test ./internal/registry -run TestAForkOfAForkCountsOnlyWhatItsPinKeeps

## Cost

Each measurement of a tenant reads one more key for each checkpoint of over 4 MiB that only forks hold. An older fork's own `stored_bytes` stays too high. Its next fork's is right.
