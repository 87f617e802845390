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

## Review

A second engineer found three holes, and mended them.

- The short pages hid sandboxes from the search for a signed URL, which is [NEW-80](NEW-80.md).
- A list needed 72 MiB free, so two tenants with long streams could have every list of a third refused for as long as those lasted. An admin's own stalled answers did the same to the admin.
  A list that does not fit now takes its turn at one spare place, which it keeps for a second at most (`TestABystanderCanListWhileOthersHoldTheirShares`). That adds 24 MiB that is not counted.
  The turns are not fair, so a flood of lists on a router that is full can still have another's refused.
- `GET /v1/templates` and `GET /v1/builds` read every template at once, and were not charged. They now read pages, and are charged for what they keep. No test floods those two.
  Their pages are not read at one revision, and a list of templates that is larger than a third of the token's share gets 429.

The unfair turns have since been fixed, as [NEW-171](NEW-171.md).
