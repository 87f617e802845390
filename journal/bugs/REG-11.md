# REG-11. If the newest snapshot was damaged, a rebuild could use an earlier one and say nothing

## How it showed

An earlier snapshot was still in the store, the newest was damaged, and no segment followed it. The rebuild reported success with 10 of 11 confirmed actors.

## Cause

`readListed` passed over a snapshot that it could not read. It never checked that the segments after the earlier one reached as far, and those had been pruned.

## Fix

An earlier snapshot serves only if an unbroken chain of segments leads from it past the newest. Otherwise the error is `ErrBroken`, so the rebuild refuses unless
it is given `--accept-loss`, and a writer that reads the catalog puts a new snapshot.

## Test

    go test ./internal/catalog -run TestARebuildDoesNotFallBackToAnEarlierSnapshotInSilence

## Cost

None in speed or format. A rebuild also refuses in the rare case that the damaged snapshot held nothing new.

## Review

A second engineer went through a damaged part, a pruned segment and a damaged last segment on paper, and each ends in `ErrBroken`.
The reproduction now deletes the snapshot before it puts the damaged one, since the store overwrites nothing. Its assertions are as they were.
