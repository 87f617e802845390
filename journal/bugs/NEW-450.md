# NEW-450. Repair wrote a forged copy over a rotten true one

## How it showed

The suite found it. On a swamped machine, `TestAForgedCopyIsNotSpreadOverRottenTrueOnes` failed once, while a store server was silent.
One copy of a pack was forged, and the other two were true but rotten in different places. Repair replaced a true one with the forgery, so the pack could no longer be pieced together.

## Cause

The fix of [NEW-123](NEW-123.md) prefers a pack that is pieced together to a copy that only passes its checksum. But if the piecing failed, as it does while a holder is away, repair went on with that copy.

## Fix

Bytes that are not known to be authentic replace no damaged copy, and do not let repair remove a damaged spare. A later pass tries again.

## Test

    go test ./internal/storage/store/repair -run TestAForgedCopyIsNotSpreadWhileARottenTrueOneIsAway

## Cost

If a pack has only forged copies, and rotten ones that cannot be pieced together, repair never finishes with it. Their servers cannot be retired until its actor has been deleted.
