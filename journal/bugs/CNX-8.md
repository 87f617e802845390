# CNX-8. A move to `archive/` made a file, which the next such move destroyed

## How it showed

A model that tested the clients found it. Two calls of `files.rename` to `archive/` succeeded, and left one plain file with the second's contents.

## Cause

The guest agent dropped the final slash as it resolved the path.

## Fix

A move of anything but a folder, and an upload, are refused at a path that ends in `/` or `/.`. An actor keeps its old guest agent.

## Test

    go test ./test/agent -run TestNoFileTakesTheNameOfAFolder

## Cost

Such calls now fail. `a/missing/..` still means `a`.
