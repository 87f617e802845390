# CHK-7. A pause or a move failed a command's input with "its answer was lost"

## How it showed

With a registry that was slow for a quarter of a second, 5 of 24 inputs to an E2B command failed when a pause came, with no crash and no rollback. CLI-4 is the same failure, found with E2B's SDK.

## Cause

A pause gets its turn once the last response has begun. If its wait was over, it cut that response while the header still waited at the gate, so the router never learned the status.

## Fix

`exchange.sparedLocked` spares a response whose header is at the gate, and one that began less than 250 ms ago. Only a shutdown cuts the former, 30 s after its own deadline.

## Test

    go test ./test/scripts -run TestAPauseFailsNoInputToACommand
    go test ./internal/router -run TestAPauseCutsOnlyAResponseWhoseHeaderHasGoneOut

## Cost

A pause whose wait is over may take 250 ms longer, plus the time of one confirmation.

## Review

A second engineer saw `TestAPauseCutsOnlyAResponseWhoseHeaderHasGoneOut` fail on the code before the fix, and found no hole by reading. The script was not run on the old code. The reproduction is unchanged but for its mark.
