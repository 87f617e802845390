# CHC-6. The suite ran six scenarios with large guests at once, where it had run four

## How it showed

`TestScenarios/ladder` failed in a whole run of the suite, at a load of about 320. Two requests hung for 55 s, a save was late, and no guest was started for a hint. No result was wrong.

## Cause

The hangs are [NEW-690](NEW-690.md), which is open: the product does not keep its deadlines when it is short of processors.
The queue starts the longest scenarios first, and those with large guests take all the cores that they can get. At f4491082 there were four of them. `TestUnaidedScenarios` added two, which took the places of lighter ones.
We saw no regression: on six cores each, `ladder` passed once at 012bf562 and once at f56c4aa3, with 286 and 310 answers.

## Fix

The product is unchanged. At most four such scenarios now run at once, as at f4491082. Eight scenarios still run together on 32 cores, with the same load, limits, seed and checks.
That is an easier machine than the one on which the test failed, and `ladder` can still fail by NEW-690.

Our first change gave four of them eight cores each. A second reader found that **less strict than at f4491082**: no test would have failed if large guests were late with four cores for each cluster. So it was undone.

## Test

    go test ./test/queue -run TestLightScenariosTakeThePlacesThatLargeOnesMayNot

## Cost

None to the product.

## Review

This rests on reading; nothing was run. On 4 and 8 cores (one and two scenarios at once) the cap never applies: as strict as at f4491082 and 44c8092b.
On 32 cores it is **less strict than at 44c8092b**: four large scenarios at once, not six. The peak is that of f4491082: four large, four others.
But by the table's times `TestScenarios/ladder` now starts at 200 s and has three large neighbours for 100 of its 170 s, not throughout: a little easier than at f4491082.
The queue cannot stall: the cap counts only running jobs, and a job that it holds back is passed over.
