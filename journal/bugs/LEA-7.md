# LEA-7. `torpor up` ran on after its only node had died, and the advised command was refused

## How it showed

A model that followed up earlier testers' leads found it. Other commands said to run `torpor up`, which found the folder in use.

## Cause

The first run kept the folder's lock, with no process left.

## Fix

A new `torpor up` stops an earlier one of its folder, if none of that one's processes lives.
The report suggested that the first should end, or start the node again. Either would break the documented way of starting a dead process by its `argv`. So a supervisor of `torpor up` still sees nothing wrong.

## Test

    go test ./cmd/torpor -run TestUpCanBeRunAgainOnceItsOnlyNodeHasDied

## Cost

None.
