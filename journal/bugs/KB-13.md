# KB-13. Repair could erase the old wrappings of the key on the word of one new copy

## How it showed

A model found it by reading. See [NEW-316](NEW-316.md). It takes a change of the secret that is interrupted in its put.

## Cause

One good copy of the new wrapping was taken as proof that the old ones were spare.

## Fix

On store servers, the new wrapping must have three authentic copies. Until then repair neither erases nor copies an old one.

## Test

    go test ./internal/storage/datakey -run OldWrappingStays

## Cost

None.
