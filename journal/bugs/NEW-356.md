# NEW-356. An old registry cannot be rebuilt once three of its store servers have been retired

## How it showed

The second tester of the operator's tools met it in a soak, and another tester repeated it. Three store servers were replaced, retired and switched off.
The members were then put back from before that. `torpor registry rebuild` failed with "too few store servers", and named the retired ones, although it was given the present list.
`--without` does not help. Nothing is lost, and the same command works once the members' folders are emptied. That breaks promise 188.

## Cause

`knownServers` adds the old registry's list to the present one, and a listing fails if three of its servers do not answer, whether or not they were named.

## Fix

It is open. The old registry's list cannot just be ignored, since the given one may be older still, as in [NEW-350](NEW-350.md).
A server that `--without` names could be left out of the old registry's list, if the given list lacks it too.

## Test

    KNOWN_BUGS=fail go test ./test/scripts -run TestAnOldRegistryIsRebuiltAfterItsServersWereRetired

It took over a minute on a swamped machine. Its script passes with the argument `control`.

## Cost

None so far.
