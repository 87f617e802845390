# ADM-3. A growth hid an earlier put-back

## How it showed

A model that tested the operator's tools found it. A lone node was put back, ran, and was grown to two. Its client then sent its revision, and got 200 without its writes.

## Cause

Any revision of an earlier generation passed, since a rebuild counts a rollback of every actor. A growth counts none.

## Fix

The end of a start is now in its key's value, with its generation, so it can still be compared in a later one. See [ADM-2](ADM-2.md).

## Test

    go test ./internal/registry -run TestAPutBackShowsThoughTheRevisionHasCaughtUp

## Cost

About 35 bytes for each start of a node.
