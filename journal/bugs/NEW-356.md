# NEW-356. An old registry could not be rebuilt once three of its store servers had been retired

## How it showed

The second tester of the operator's tools met it in a soak, and another tester repeated it. Three store servers were replaced, retired and switched off.
The members were then put back from before that. `torpor registry rebuild` failed with "too few store servers", and named the retired ones, although it was given the present list.
`--without` does not help. Nothing is lost, and the same command works once the members' folders are emptied. That breaks promise 188.

## Cause

The rebuild added the old registry's list to the present one, and a listing fails if three of its servers do not answer, whether or not they were named.

## Fix

The old registry's list cannot just be ignored, since the given one may be older still. But the store servers now keep dated lists, for [NEW-350](NEW-350.md).
If one of those is later than the registry's, a server that only the registry lists counts only if it answers. No `--without` is needed.

The list of `--servers-from` has no date, so all its servers still count. If three of those have been retired, the rebuild refuses and names them.
Give it a newer folder, or `--servers`.

## Test

    go test ./test/scripts -run TestAnOldRegistryIsRebuiltAfterItsServersWereRetired

## Cost

None beyond that of NEW-350.

## Review

A second helper read the fix, ran its test on a machine with a load of about 100, and found no fault.
