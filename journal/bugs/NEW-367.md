# NEW-367. The deletion of a sandbox that had been awake at many rebuilds could fail a whole batch of writes

## How it showed

The reviewer of [NEW-125](NEW-125.md), whose fix caused it, found it by reading. It takes a sandbox with much metadata that was awake at 17 rebuilds or more, and a busy node.
The deletion then fails with "too many operations in txn request", and so does every other write in its batch, which may be a commit.

## Cause

A full batch leaves each transaction 63 operations. A deletion had up to 47, and the fix added up to 32.

## Fix

The deletion's operations are folded into nested transactions, as a fork's are.

## Test

    go test ./internal/registry -run TestTheLargestDeletionFitsInAFullBatch

It fails without the fix.

## Cost

None.

## Review

A second engineer read the fix, and found no fault. The nested transactions have no conditions, so the deletion is still one step. No cluster was taken through 17 rebuilds.
