# CHC-13. A burst of writes left the registry's file large

## How it showed

`TestTheRegistryDoesNotGrowWithUse` failed in a whole run of the suite: its files were not small again after a minute. Its writes had been quick, and took 6 s.

## Cause

A compaction keeps the last second's history, and more is written while it runs. All that then counted as live data, so nothing seemed to have grown.
With up to 64 MiB left, the next compaction came after as much as 74 s. With more, it came only after the database had grown by half again.

We first ran 14 copies of the test at once, and none waited: slow writers leave little behind. The fault needs a quick machine.

## Fix

A registry that was compacted for its growth, and has at most 256 MiB in use, is compacted once more after 10 s. A larger one is left alone, since a compaction visits every key.

Two copies of the test ran again and again for 150 s on each build, side by side, at a high priority.

| build | runs | failed | the longest wait of the others, s |
|---|---|---|---|
| before | 13 | 3 | 50 |
| after | 27 | 0 | 11 |

## Test

    go test ./internal/registry/server -run TestTheRegistryDoesNotGrowWithUse -count 10

The test is unchanged. Without the fix it fails only by chance.

## Cost

One more compaction of a small registry after each burst.
