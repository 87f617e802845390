# DAS-2. `torpor status` and `torpor ready` did not name a node that had been killed

## How it showed

A model that tested the dashboard found it. The node was left out of the table, no problem was listed, and `ready` exited with 0.

## Cause

Both went by the nodes that have a lease.

## Fix

`GET /v1/members` also gives the `missing` nodes of [DAS-1](DAS-1.md), and both commands list them. `ready` fails for one that has died, unless `--nodes` says how many are enough.
One that was stopped in order does not fail it, as its help had promised. The call's own `ready` is unchanged, since the API has no way to say that a node is gone for good.

## Test

    go test ./cmd/torpor -run TestStatusNamesAMissingNodeThoughAllWhoSawItGoHaveRestarted

## Cost

A script that runs plain `torpor ready` within a day of a machine's loss must give `--nodes`.

## Review

A model that reviewed the fix found RWT-1. After a `torpor up` had been killed, one with fewer nodes failed `ready` for a day. After an orderly stop, `status` listed the others as problems.
`torpor up` now has the registry forget the nodes that it leaves out. `TestASmallerUpMissesNoNodeOfTheLastRun` failed without that. The runbook's last step now mentions `--nodes`.

A deployment still has no way to dismiss a dead node before its day is over.
