# SEC-4. Listing snapshots let any token fill a router and the registry

## How it showed

200 calls of `GET /snapshots` took a node of 1 GiB to 2 GiB in under 2 s.

## Cause

Each call read and decoded every template of the cluster, in the batch that confirmations share, and counted as 32 KiB. The pages of sandboxes and of actors were bounded in entries, but not in bytes.

## Fix

The call reads only its token's range, outside the batch, in pages of 1 MiB. Pages of actors and sandboxes end after 1 MiB too. Each of the three lists takes 24 MiB of its token's share, and waits for that room.

## Test

`go test ./test/hostile -run 'TestListingSnapshots|TestLargeEntries'`

## Cost

On the smallest router a token has two lists in progress at a time, and an admin five. The others wait for up to 5 s, and then get 429. Pages can be short. Speed was not measured.
