# CON-5. `cp` gave a cut-off file if a rename replaced it meanwhile

## How it showed

A model that tested the clients found this. A copy exited with 0, and had bytes that the file had never held.

## Cause

The size came from the folder's listing, and the bytes from a later open of the name.

## Fix

The size, the mode and the time come from the open file. The guest agent packs a copy out of an actor, so an actor of an older template keeps the bug in that direction.

## Test

    go test ./internal/agent/tree -run TestAFileThatIsReplaced

## Cost

One `fstat` for each file.
