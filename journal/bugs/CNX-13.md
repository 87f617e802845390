# CNX-13. A chart's data had wrong labels and times

## How it showed

A model that tested the clients found it. Bars at 20240101 and 20240102 both had the label `2.02401e+07`. A monthly series of pandas had 648 and 649 for its dates.

## Cause

Labels had six digits, and pandas' axis counts periods.

## Fix

Labels have 14 digits, and a period is given as the time at which it begins. A sandbox keeps the interpreter of the template that it was made from.

## Test

    go test ./test/e2b/packages -run Packages/interpreter

## Cost

None.

## Review

Another model found the times right for business days, quarters of an hour, subplots and a second axis. A point at the end of a week or a month has the date of its first day.
A bar at a float32 0.1 is now labelled `0.10000000149012`, and a chart of periods in the year 1500 has no data. Those are [CNX-15](CNX-15.md).
