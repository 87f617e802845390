# LEA-2. A refused export emptied the earlier export that a symlink named

## How it showed

A model that followed the testers' leads showed it. `torpor actor export` of a deleted actor got 404, and left its only copy empty.

## Cause

A symlink was taken for a pipe or a device, and opened with `O_TRUNC` before the call.

## Fix

The link is followed, and the file that it leads to is replaced once the export is whole and synced. That file keeps its owner and its mode, and its folder is synced too.

## Test

    go test ./cmd/torpor -run TestAFileBehindASymlinkIsReplacedWholeOrNotAtAll

## Cost

None.
