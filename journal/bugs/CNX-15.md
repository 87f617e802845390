# CNX-15. A chart's data dated a month's end on its first day, and had noisy labels

## How it showed

A model that reviewed [CNX-13](CNX-13.md) found it. A series of pandas at January 31 had a point at January 1. A bar at a float32 0.1 was labelled `0.10000000149012`, and periods in the year 1500 gave no data.
We then found more of the kind. An irregular series had 19753 for its date, a missing time gave no data, a bar at 0.00001 was labelled `1.000000000001e-05`, and two bars at numbers of 16 digits had one label.

## Cause

A figure keeps less than the user gave. pandas turns a regular series of times into periods, so a month's start and its end draw the same figure. A bar keeps only its edge and its width, mostly as float64.
The times also went through pandas' `Timestamp`, which has only the years 1677 to 2262.

## Fix

A period of several days is given whole, as the ISO 8601 interval `2024-01-01/2024-01-31`, on a `categorical` axis. A missing time is null.
A label is the shortest number that gives the bar's place, within the rounding of its edge.

The series' own dates could be had only by hooking a private function of pandas at its import. We left that, since a user may install another pandas, and a broken hook would break the plot itself.
`plot(x_compat=True)` and Matplotlib's own `plot` keep the dates.

## Test

    go test ./test/e2b/packages -run Packages/interpreter

## Cost

A series of months' starts had the right dates, and now has intervals too. A sandbox keeps the interpreter of the template that it was made from.

## Review

Another model compared over 80 plots before and after, in a real sandbox. Plain bars, boxes, and series of days or less are unchanged, and irregular series now have dates.
Each regular series of weeks, months, quarters or years has intervals, as the changelog says. The data of 200,000 times took 12 s where it had taken 7 s with Matplotlib's `plot`, and 18 s for 29 s with pandas', in one run on a busy machine.
