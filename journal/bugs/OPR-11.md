# OPR-11. An export whose router died looked whole over HTTP/1.0

## How it showed

A model that tested the operator's tools found it. The client got 200 and an ordinary end, after a fiftieth of the file.

## Cause

The connection was reset only if the handler saw an error. The kernel closes that of a dead process cleanly. An actor's log had the same mistake.

## Fix

Both arm the reset before they write, and disarm it at their end (`beginStream`).

## Test

    go test ./test/backup -run TestStreamsWhoseRouterDies

## Cost

None.
