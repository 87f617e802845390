# DR-13. A log that stalled stopped every goroutine that logged

It is one of the causes that are suspected of [NEW-690](NEW-690.md).

## How it showed

A model that reviewed the design found it by reading. The test below hung.

## Cause

A process wrote each line of its log in the caller's goroutine, under one lock. A router logs between a reap and its wake, so a slow disk or a full pipe put off that request's deadline.

## Fix

One goroutine writes the log. A caller waits for its line for at most 200 ms, and not at all while a write has taken longer. Beyond 4 MiB, lines are dropped and counted.

## Test

    go test ./internal/telemetry/logging -run TestAStalledLogStopsNobody

## Cost

A process that dies while its log is stalled loses the lines that wait.
