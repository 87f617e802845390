# CLI-15. A failed upload destroyed the saved file, and two that overlapped left a mixture

## How it showed

A `write` whose source failed after 5 MiB left 4 MiB of the new bytes and none of the old. Two streamed writes of one path both succeeded, and the file had parts of each.

## Cause

The guest agent cut and wrote the target in place for each part.

## Fix

Each upload has a name, under which the guest agent gathers its parts. The last part puts the file in place: by a rename if it is large, and otherwise by a copy that takes the new room first. A single request is also read whole before its target changes.

## Test

    go test ./test/e2b -run TestHardCases/upload
    go test ./internal/agent -run TestAFileIsReplacedOnlyByAWholeOne

## Cost

The disk needs room for both versions. A file of 32 KiB to 8 MiB that replaces another is written twice, which was not measured. A part now needs `upload=NAME`. Existing actors keep their old guest agent, and its behaviour.

## Review

A second engineer read the upload against repeated and late parts, a full disk, and a target on another file system, and found no hole. A replaced file keeps its mode, its owner, its hard links and the symlinks to it.
