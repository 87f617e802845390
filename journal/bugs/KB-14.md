# KB-14. A guest that exits soon after each wake undoes its answers, until its third exit

This bug is open.

## How it showed

It is what [NEW-420](NEW-420.md) left, and the engineer who fixed that recorded it.

## Cause

An answer that is not durable leaves before a checkpoint holds it, and an exit is a crash.

## Why no fix is possible

Until its first exit, nothing tells such a guest from a sound one. We tried a probation that begins at the first exit, and not the third. The test below still failed, as it must.
It would also show `crash_loop` after any single exit. Only making every answer of every guest durable would do, and a client can ask for that with `Torpor-Durable`. Each rollback is counted, and is in `lost`.

## Test

    KNOWN_BUGS=fail go test ./internal/router -run TestAGuestsFirstExitUndoesNoAnswer

## Review

A second model read the argument, and found it sound for the first exit. For the second and third it is a choice: an earlier probation would make every answer cost a save after any single exit.
