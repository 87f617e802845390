# CHK-5. A rebuild undid a creation, a deletion and a revocation that had been answered while the store was away

## How it showed

With all four store servers down, a PUT got 201, and a DELETE and a revocation got 204. The members then lost their disks.
After the rebuild the new actor was gone, the deleted one answered with its old data, and the revoked token worked.

## Cause

That of [REG-4](REG-4.md): `AwaitRecorded` turned `ErrCatalogStuck` into success.

## Fix

That of REG-4. All three calls now get 504 `unconfirmed`. The script also fails if one gets any other status, or no answer, so it cannot pass on a call that hangs.

## Test

    go test ./test/scripts -run TestARebuildUndoesNoConfirmedChange

## Cost

See REG-4.

## Review

See [REG-4](REG-4.md). The script has only gained an assertion.
