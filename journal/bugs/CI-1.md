# CI-1. A test of call sites never ended on a slower host

## How it showed

A model that studied the suite's failures by chance found it. `TestSettingsDoWhatTheyDoOnLinux` stuck in 6 runs of 6.

## Cause

The test was wrong. It loops until 256 call sites are patched. A site is patched after 32 uses, a restore forgets the counts, and the test moves its guest every 50 ms. A pass over the sites took 3 ms, so no count reached 32.

## Fix

Each site gets its 32 uses in a row. The sites, the moves and the check are the same.

## Test

    go test ./internal/sandbox/gvisor -run TestSettingsDoWhatTheyDoOnLinux

Its finder saw it pass 5 of 5, three of them on crowded cores.

## Cost

None.
