# CHC-7. Two tests failed by chance in a whole run

It is still open.

## How it showed

A run of the suite on a clean clone of e2f7c94b failed two tests that had passed at 44c8092b.

- In `TestStorage/nodes=4/damaged_file`, a guest answered an audit after every copy of one of its pages had been damaged. The test wants a refusal, and does not check whether such an answer is right.
- In `TestStarvedScenarios/ladder`, [NEW-690](NEW-690.md) kept the canary from answering before the first fault. The faults were then played with no excuse, and no guest woke from the compressed rung in 90 s.

## Cause

That of the first is not known. The node may have had a good copy that the test missed, but a wrong answer has not been ruled out. The second came on saturated processors.

## Fix

None was tried, and neither test was changed.

## Test

    sudo make test TESTS='-run TestStorage ./test'
    sudo make test TESTS='-run TestStarvedScenarios/ladder ./test/faults'
