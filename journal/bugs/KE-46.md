# KE-46. A large guest may never wake from the compressed rung

It is still open.

## How it showed

A model that audited the changes to the tests saw that the pairs of `ladder` had lost a third of their ballast, after 3 of 9 runs had failed.

## Cause

A node compresses a guest only if its image fits in RAM beside it. Guests of 280 MiB on a node that has 474 leave that room only by chance.

## What was tried

The old ballast is back in a scenario of its own, and [the table](../eased-tests.md) has its runs. They are too few to take the mark off.
The product was not changed, and the guests were not measured at 2e0e3233.

## Test

    go test ./test/faults -run TestUnaidedScenarios/ladder
