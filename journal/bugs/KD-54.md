# KD-54. Of two backups that began together, one failed

## How it showed

It was a known issue, and a model that tested the suspected bugs showed it. The error told the operator to stop another cluster.

## Cause

Both chose their number from a listing, and put different pages under one name.

## Fix

A backup puts a bid for its number, and looks for other bids before it uses it. To try the next number after a refusal would not do, since a store that has met a rival's bytes refuses all further puts.

## Test

    go test ./internal/backup -run TestBackupsThatBeginTogetherGetNumbersOfTheirOwn

## Cost

One more put and one more listing for each backup.
