# CHC-7. Two tests failed by chance in a whole run

## How it showed

A run of the suite on a clean clone of e2f7c94b failed two tests that had passed at 44c8092b.

- In `TestStorage/nodes=4/damaged_file`, a guest answered an audit after every copy of one of its pages had been damaged. The test wants a refusal, and does not check whether such an answer is right.
- In `TestStarvedScenarios/ladder`, [NEW-690](NEW-690.md) kept the canary from answering before the first fault. The faults were then played with no excuse, and no guest woke from the compressed rung in 90 s.

## Cause

The first was the test's fault. A put that is slow at one store server goes on to the fourth, and the save completes with three copies. The slow server stores its own later.
If that comes after the test has damaged three, there is a good fourth. The guest reads it, and repair mends the others. A model stopped one server from the last pause until the damage was done:

| | tries | the guest answered | the answer was wrong | good copies found afterwards |
|---|---|---|---|---|
| one server is slow | 8 | 7 | 0 | 1 or 3 |
| none is slow | 10 | 0 | | |

That cannot be proved of the one recorded failure, but its saturated processors suit it. The second failure is [NEW-690](NEW-690.md).

## Fix

If the guest answers, the test checks the audit against the model, and must find a good copy in the store. It damages that too, and still needs two refusals in a row.

## Test

    sudo make test TESTS='-run TestStorage ./test'
    sudo make test TESTS='-run TestStarvedScenarios/ladder ./test/faults'
