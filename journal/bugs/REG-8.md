# REG-8. A rebuild that had failed for lack of store servers kept new store servers from joining

## How it showed

Two of four machines were lost, and the rebuild was run before their new store servers were up. It failed with "too few store servers serve".
Each new server then exited with "a rebuild of the registry has not finished", so no rebuild could ever finish.

## Cause

The rebuild finds out that it cannot write only after it has marked the registry as half rebuilt. A store server enrolled through `registry.Connect`, which refuses such a registry.

## Fix

A store server may enrol in a registry that is half rebuilt. The rebuild already keeps those keys.
Since [REG-3](REG-3.md) a rebuild refuses absent servers before it changes anything, so the test now names them with `--without`, and so still reaches the half-rebuilt registry.

## Test

    go test ./test -run TestNewStoreServersCanJoinAfterARebuildHasFailedForLackOfThem

## Cost

None.

## Review

A second engineer ran the reproduction. It is stricter than before, since it now demands that the first rebuild has begun and failed.
