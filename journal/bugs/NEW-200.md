# NEW-200. A test planted objects in an order that let the node prune one

## How it showed

On a swamped machine, `TestANodeStopsWhenItMeetsOtherBytesUnderItsNames` found that one of the empty files that it had planted in the catalog was gone.

## Cause

A writer reads its whole catalog a second after it starts. It met the planted files, took the catalog for broken, put a snapshot, and pruned what had a lower number.

The system was wrong to do so beside numbers that its registry had never given out, since those show another writer. The check that [NEW-41](NEW-41.md) added before each snapshot has ended that.
The test raced all the same. It planted the lowest numbers first, and an idle node claims those by itself. Nothing can tell an unreadable object under such a number from a damaged segment of the node's own, and that must be mended.

## Fix

The test plants the same names, but the highest first. So a node that sees any of them sees one that it never claimed. Its assertions are as they were.

## Test

The first is new, and fails without the check before a snapshot.

    go test ./internal/catalog -run TestAWriterPrunesNothingBesideNumbers
    go test ./test -run TestANodeStopsWhenItMeetsOtherBytes

## Cost

None.

## Review

It was read. The test plants the same names as before, and no assertion has changed.
