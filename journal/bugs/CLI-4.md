# CLI-4. A pause or a move failed `sendStdin` with "the call ran, but its answer was lost"

## How it showed

E2B's SDK got that error within 11 pauses of a sandbox whose command was being given input, with no crash and no rollback. Under random faults it came once in 640 pauses and moves.

## Cause

It is the cause of [CHK-7](CHK-7.md): a pause whose wait was over cut a response whose header still waited at the gate.

## Fix

A pause cuts only a response whose header has gone out, and that began over 250 ms ago.

## Test

    go test ./test/e2b -run TestHardCases/stdin-and-a-pause

## Cost

A pause whose wait is over may take 250 ms longer, plus the time of one confirmation.

## Review

The review of [CHK-7](CHK-7.md) covers its cause. The test with E2B's SDK was not run on the old code.
