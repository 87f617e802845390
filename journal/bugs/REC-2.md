# REC-2. A session said that undone answers still held

## How it showed

A model that checked a record of clients found this. After several rewinds, or a rebuild and a rewind (OPR-8), `Undid` was false for answers that were undone.

## Cause

The session remembered only the highest lost seq that it had accepted, and dropped every range that ended before it. A rewind can undo earlier requests than an earlier rollback did.

## Fix

The session keeps the ranges that it has accepted, and subtracts them. So it also names no request twice. The node still gives such a rewind one seq of no request, on which programs that were built with the earlier client depend.

## Test

    go test ./client -run TestASessionNamesEachUndoneRequestOnce

## Cost

16 bytes in a session for each lost range.
