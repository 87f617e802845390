# KB-53. A silent node's actors were taken over after 3.6 to 3.9 s

This bug is open. It is also KD-51 and KE-65.

## How it showed

The check of the promises, which allows 3.5 s, saw it with seeds 150301 and 160101.

## Cause

One late look added up to 2 s to a verdict, which fits those times: see [DR-12](DR-12.md). That is not proved to be what those runs met. The rule also counts the wake, which may wait for a worker.

## Fix

DR-12 is fixed. We then froze one of three idle nodes twice. Its actor answered after 2.9 s at a load of 54 on 32 cores, and after 5.6 s at a load of 74, at which no early verdict is given.

## Test

    make check-promises

Its rule is `silent-node-is-given-up-early`. That check has not been run since these changes.

## Cost

None so far.
