# CHC-6. The suite gave its heaviest scenarios half of the cores that they use

## How it showed

`TestScenarios/ladder` failed in a whole run of the suite, at a load of about 320. Two requests hung for 55 s, a save was late, and no guest was started for a hint. No result was wrong.

## Cause

The hangs are [NEW-690](NEW-690.md), which is open: the product does not keep its deadlines when it is short of processors.
The queue starts the longest scenarios first, and gave each four cores. So all six with large guests ran at once. At f4491082 there were four, and `TestUnaidedScenarios` has added two.

## Fix

The product is unchanged. The four of those that are not confined now each take the place of two scenarios, and so get eight cores. Their load, limits, seed and checks are the same.

**That makes their machine easier,** and so they show NEW-690 less often. `TestStarvedScenarios` still plays both on four cores beside a neighbour, where a wrong result fails and lateness is marked.

## Test

    go test ./test/queue -run TestJobsFillTheMachineAndNoMore

## Cost

None to the product.

## Review

A second reader finds the suite **less strict than before, and than at f4491082.** The checks are the same, but the test that failed now has an easier machine, and so do the scenarios beside it.
On 32 cores, five scenarios start together where eight did. On 8, one with large guests runs alone. On 4, nothing changes.

From 8 cores up, no test now fails if large guests are late with four cores for each cluster. The starved and unaided scenarios only mark lateness, so a new cause of it would pass for NEW-690.
Wrong results are still caught, though races that need a swamped machine get fewer chances. `needs.txt` gives these scenarios four cores, and this entry has no measurement of eight.

The queue cannot stall on 4, 8 or 32 cores, since a job always fits when none is running. A place can stay empty while a large scenario waits for two.
`TestJobsFillTheMachineAndNoMore` passed. The rest is from reading, and no scenario was run.
