# NEW-616. A `files.remove` that a move cut ran twice

## How it showed

A tester of the clients suspected it from the code. A test then lost the answer to a removal, and made the folder again. The repeat deleted it.

## Cause

The router and the Go client took a removal to be harmless to repeat, and sent it again with a new id.

## Fix

Both name each removal in `Agent-Removal`. The guest agent runs a name once, and gives a repeat the first one's result.
It remembers those that still run, and the last 1,024 that have ended.

## Test

    go test ./internal/gateway/e2b -run TestARemovalWhoseAnswerIsLostSparesWhatIsMadeAfterIt

## Cost

The guest agent keeps up to 1,024 names and results. An agent from before this fix ignores the header, and still runs the repeat.

## Review

The change was read, and no fault was found. The tests of `internal/gateway/e2b` and `client/agent` pass under the race detector. No real cluster was run.
