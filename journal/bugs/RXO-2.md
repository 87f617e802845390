# RXO-2. A missing time in a DataFrame's list became the text "NaT"

## How it showed

A model that read the fix of [CNX-6](CNX-6.md) found it. The cell `[pd.NaT]` had been `[null]` before that fix.

## Cause

A list or a dict bypassed pandas' conversion altogether.

## Fix

Each item is now treated as a cell is: only floats and finer times come from the frame itself.

## Test

    go test ./test/e2b/packages -run Packages/interpreter

## Cost

None.

## Review

A second model read the fix, and found no fault. Without it, the test fails in a real sandbox, with `'NaT'` where it wants `null`.
