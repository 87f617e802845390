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
