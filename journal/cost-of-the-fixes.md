# What a round of fixes cost the main job

2027-01-09. Status: a record.

[DR-3](bugs/DR-3.md) changed how RAM is rationed, so we compared f4491082, from before this round's fixes, with 44c8092b. They took turns on a quiet machine of 32 cores, three times each, with no warm-up.
`packed` shows no cost beyond the spread of its runs. **The comparison of `thrash` failed, so what DR-3 costs under overload is still not known.**

    sudo bin/torpor bench packed --scale 0.05 --per-worker 14 --duration 40s -- --node-memory 691MiB
    sudo bin/torpor bench thrash --scale 0.05 --nodes 1 --duration 36s

Each run played both commands, which are shorter than the 60 and 48 s of [the benchmarks' page](older-figures.md#packed-thrash-storm-real-ratios). Times are in milliseconds.

| run | commit | `packed`'s requests | p50 / p90 / p99 | from `disk`, p50 / p99 | `remote`, p50 / p99 | `thrash` |
|---|---|---|---|---|---|---|
| 1 | f4491082 | 258 | 163 / 230 / 306 | 163 / 252 | 241 / 392 | cut off |
| 2 | 44c8092b | 255 | 167 / 249 / 322 | 166 / 296 | 255 / 337 | cut off |
| 3 | f4491082 | 256 | 163 / 276 / 487 | 163 / 394 | 259 / 560 | cut off |
| 4 | 44c8092b | 257 | 162 / 244 / 331 | 160 / 265 | 245 / 357 | cut off |
| 5 | f4491082 | 256 | 152 / 229 / 328 | 151 / 328 | 231 / 367 | cut off |
| 6 | 44c8092b | | refused to start | | | see below |

The five runs of `packed` served every request, and none of their 3,522 checked answers was wrong. The p99 was 306 to 487 before the fixes, and 322 and 331 after them. All five miss the target of 200.

We gave each run 195 s, which was too little: `packed` took 105 to 127 s with its setup, and the one whole `thrash` took 120 s.
In the sixth run, `packed` wanted 28.3 GiB of disk and found 20.8. The runs that were cut off had probably left their folders behind, so the later runs may also have had a fuller disk.

## The one run of `thrash`

It is of 44c8092b, and has nothing to be compared with. It served every request, and none of its 530 checked answers was wrong.

| load, over the capacity | requests | p50 / p99 | answered a second | retries |
|---|---|---|---|---|
| 25% | 12 | 229 / 350 | 1.8 | 0 |
| 50% | 24 | 220 / 258 | 3.8 | 0 |
| 75% | 37 | 1,425 / 2,876 | 4.2 | 0 |
| 100% | 48 | 5,596 / 8,768 | 4.2 | 0 |
| 150% | 73 | 10,199 / 24,446 | 4.0 | 32 `not_delivered`, 11 `overloaded` |
| 200% | 96 | 10,329 / 22,465 | 5.3 | 29 `not_delivered`, 58 `overloaded` |

## Small requests

This was measured earlier, and against another commit. The two took turns, three times each, and no answer was wrong.

    sudo bin/torpor bench requests --parts idle,one,wake --actors 64 --step 3s

| | 0ac7bdb5 | 44c8092b |
|---|---|---|
| a small request, p50 | 5.6, 4.6, 4.4 | 5.5, 5.5, 4.7 |
| a wake from memory, p50 | 9.3, 8.6, 7.7 | 8.8, 8.6, 8.7 |

The middle run of a small request went from 4.6 to 5.5, and that of a wake from 8.6 to 8.7. The ranges overlap, so three runs neither show a cost nor rule one out.

## Not measured

`thrash` before the fixes, `bench workspace`, `storm` and `full` were not measured, nor was any fix by itself. We did not check whether any run built up the backlog that DR-3 acts on.
To repeat the comparison, allow five minutes for each run.
