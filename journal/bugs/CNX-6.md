# CNX-6. A DataFrame's `data` had other values than the frame

## How it showed

A model that tested the clients found it. 1.5e-15 came as 2e-15, times lost their microseconds, and one of two columns of one name was missing.

## Cause

pandas' `to_json` keeps 15 decimal places, and milliseconds. The columns were keyed by their names alone.

## Fix

Floats, containers and finer times come from the frame itself. A repeated name gets `.1`, `.2` and so on. A sandbox keeps the interpreter of the template that it was made from.

## Test

    go test ./test/e2b/packages -run Packages/interpreter

## Cost

One more pass over the cells, which was not measured.
