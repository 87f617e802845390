# KE-34. Under load, prefetches may move no large guest

It is still open.

## How it showed

A model that audited the changes to the tests saw that `crash-in-move` had been given small guests to hint, after 81 hints had given 12 fills in 200 s. It is also KE-45.

## Cause

A hint is void while its actor has a request, and no fill begins while a wake waits for RAM.

## What was tried

[DR-3](DR-3.md) has changed how guests take turns in RAM. The old form of the scenario is back, and [the table](../eased-tests.md) has its runs.
Its wait is marked because it rests on chance. The scheduler was not changed: a hint that went before a waiting wake would delay a real request for a guess.

## Test

    go test ./test/faults -run TestUnaidedScenarios/crash-in-move
