# GAT-3. Each tenant's imports could take 512 MiB more of a node's RAM

## How it showed

A model that looked for input with no bound found it by reading. It was not run on a cluster. Exports and lists are charged to their token's share, and webhooks' answers are bounded.

## Cause

An import remembers up to 256 MiB of folders. A tenant may run two on a node, and nothing bounded the sum for all tenants, or an admin's.

## Fix

All of a node's imports share 512 MiB. Each may hold only as much as is left for the others, so one alone gets what it did, and a small one finds room beside large ones.

No room is set aside for that in `--node-memory`, since a small node would have none left for guests.

## Test

    go test ./internal/sandbox/volume/unpack -run TestTarsThatAreUnpackedAtOnceShareTheirMemory

## Cost

Of several imports at once that have hundreds of thousands of folders each, some get `overloaded`.
