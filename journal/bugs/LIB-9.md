# LIB-9. `sim compare` refused a report that had a byte order mark

## How it showed

A model that tested the clients found it. The command said that the file's first character was invalid.

## Cause

It opened the file itself, where other commands use package `textfile`.

## Fix

It uses that package.

## Test

    go test ./cmd/torpor -run TestABenchmarksReportIsReadHoweverItWasSaved

## Cost

None.
