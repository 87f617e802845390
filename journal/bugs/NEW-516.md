# NEW-516. A store server that enrolled again could undo a change of its retirement

## How it showed

Two reviewers of [NEW-289](NEW-289.md) read it, and a test that races the two showed it. A server enrolled at a new address just as its retirement
began, and the mark was gone. By the code, it could also bring back a mark that had been cancelled, or list a server again that had been removed.

## Cause

The server read its entry, and later wrote the mark back with no condition.

## Fix

A server that is listed uses `UpdateStore`, which keeps the mark that is there in the same transaction. It refuses a server that has been removed.

## Test

    go test ./internal/admin/enroll -run TestAnEnrolmentUndoesNoChangeOfARetirement

The test is a race, so without the fix it may not fail in every run.

## Cost

None.

## Review

The reviewer only read the fix, and found no fault. The test's pause only moves the race, so a slow machine cannot fail it. It passed eight times of eight.
