# RXO-1. A run that handled many signals hung its context

## How it showed

A model that tested the fix of [CNX-4](CNX-4.md) had a run send itself SIGUSR1 3,000 times. That run and the next two timed out.

## Cause

Since that fix, Python writes a byte to the event loop's descriptor at each signal. The loop reads none while code runs, so it fills. Python then reports each failed write.

## Fix

The descriptor is set with `warn_on_full_buffer=False`. A full one wakes the loop anyway.

## Test

    go test ./test/e2b/packages -run Packages/interpreter

## Cost

None. Code that calls `add_signal_handler` itself turns the reports on again.

## Review

A second model read the fix, and found no fault. Without it, the case "hides no error, and changes no value" had not ended when we stopped it after 150 s.
With it, the case got past its signals in under 54 s on the same busy machine.
