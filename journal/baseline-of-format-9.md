# The baseline of format 9

2027-01-10. Status: a record, of commit 6c364da6.

Work on speed needs figures to start from, taken with [the mended benchmarks](true-benchmarks.md). We had one hour of a quiet machine of 32 cores.
`full` got its three runs, but the crowds got only two, side by side, and no older build was measured.
Plain `full`, `packed` and the storm meet 500 ms. Scattered pages, the Node heap, varied actors and `thrash` miss it by far.

    sudo journal/true-benchmarks/baseline.sh full    # or scatter, node or crowds

Times are in ms, as p50 / p99 / worst. A dash stands for the p99 of under 300 requests. No answer was wrong, and there was no rollback.
The parts ran in the order crowds, full, scatter, node, crowds.

## How we fitted it into an hour, and what that cost

One clean round of everything takes about half an hour, mostly to fill actors and to compare their bytes.

| option | why not, or what it cost |
|---|---|
| Each benchmark three times, alone | It needs an hour and a half, and twice that with an older build. |
| `full` with 2,000 files | It takes as long as the next option, and is not the real size. |
| **`full`: one fill, and three phases, alone** | The phases are not independent. That did show the Node heap's ageing. |
| **The crowds' short forms, in three lanes** | The lanes share a disk. Both first laps of `thrash` met the other lanes' set-up, and syncs of over half a second. |

**A wrong guess:** we expected 550 s for a round of the crowds. It took 702 and 713, so the third did not fit.
The short forms miss their three minutes too: on 16 cores, `packed` took 222 s, `packed --varied` 291 and `storm` 189 and 197. On 8, `thrash` took 274 and 285.

## full

| guest, phase | whole | twin | added | pause, p50 | CPU | MiB fetched | MiB stored | cores | slowest sync |
|---|---|---|---|---|---|---|---|---|---|
| runs, first wakes | 462 / - / 545 | 54 / - / 70 | 413 / - / 496 | | | | | | |
| runs, 1 | 260 / 368 / 380 | 56 / 82 / 92 | 206 / 300 / 316 | 90 | 651 | 45 | 6.2 | 1.9 | 10 |
| runs, 2 | 300 / 372 / 412 | 61 / 86 / 94 | 239 / 306 / 347 | 108 | 722 | 44 | 6.1 | 2.2 | 12 |
| runs, 3 | 265 / 340 / 386 | 55 / 84 / 89 | 211 / 289 / 328 | 93 | 658 | 44 | 6.1 | 2.0 | 8 |
| scatter, first wakes | 2,565 / - / 3,362 | 80 / - / 95 | 2,480 / - / 3,313 | | | | | | |
| scatter, 1 | 910 / 1,322 / 2,086 | 59 / 79 / 83 | 851 / 1,266 / 2,019 | 128 | 1,169 | 52 | 6.5 | 3.5 | 12 |
| scatter, 2 | 976 / 1,315 / 1,363 | 63 / 90 / 92 | 914 / 1,245 / 1,297 | 146 | 1,279 | 49 | 6.4 | 3.8 | 11 |
| scatter, 3 | 996 / 1,185 / 1,245 | 63 / 89 / 99 | 932 / 1,113 / 1,187 | 153 | 1,292 | 49 | 6.5 | 3.8 | 9 |
| Node, first wakes | 2,113 / - / 3,119 | 102 / - / 188 | 1,977 / - / 3,017 | | | | | | |
| Node, 1 | 1,328 / 2,719 / 3,222 | 141 / 617 / 1,059 | 1,182 / 2,314 / 2,852 | 294 | 2,815 | 219 | 23.0 | 5.6 | 23 |
| Node, 2 | 1,683 / 2,772 / 4,371 | 150 / 534 / 650 | 1,478 / 2,407 / 4,285 | 335 | 3,439 | 264 | 24.2 | 6.7 | 22 |
| Node, 3 | 1,853 / 3,189 / 3,778 | 142 / 486 / 558 | 1,695 / 2,904 / 3,427 | 378 | 3,806 | 309 | 24.4 | 7.5 | 17 |

The steal was at most 0.1%.

| Node's phase | 60 requests with a collection | their twin | 240 with none | their twin |
|---|---|---|---|---|
| 1 | 1,962 / - / 3,222 | 371 / - / 1,059 | 1,263 / - / 2,158 | 132 / - / 334 |
| 2 | 2,106 / - / 4,354 | 415 / - / 650 | 1,603 / - / 4,371 | 140 / - / 277 |
| 3 | 2,294 / - / 3,778 | 405 / - / 558 | 1,783 / - / 3,550 | 131 / - / 295 |

- **The Node heap ages.** Over 150 wakes of each actor, its bytes fetched rose from 219 to 309 MiB and its p50 by two fifths, while its twin stayed level. We did not look for the cause. Compare a first phase only with a first phase.
- Its requests with no collection take twice the 623 that earlier runs gave for a guest that seldom collected. A collection may spoil the working set, which we have not checked.
- An actor gets a request every 3 s, so the slowest of those times include a wait for its own last cycle.
- Plain `full` had a p99 of 276 and 281 in 100 wakes of 240661e3, on another day. We ran no older build here, so we cannot say whether the fixes or the machine make it 340 to 372.

## packed and storm

Each had two nodes of four workers, 216 active actors, and 16 cores.

| workload, run | all | from `disk` | `remote` | first wakes | floor's p99 | CPU | cores | steal | slowest sync |
|---|---|---|---|---|---|---|---|---|---|
| `packed`, 1 | 161 / 369 / 465 | 164 / - / 452 | 261 / - / 465 | 201 / - / 465 | 15 | 923 | 3.0 | 0% | 9 |
| `packed`, 2 | 150 / 344 / 417 | 156 / - / 417 | 249 / - / 335 | 204 / - / 413 | 13 | 963 | 3.1 | 0% | 138 |
| varied, 1 | 311 / 2,174 / 2,414 | 300 / - / 2,414 | 371 / - / 1,635 | 534 / - / 2,414 | 364 | 1,080 | 3.5 | 0% | 8 |
| varied, 2 | 546 / 2,282 / 4,559 | 544 / - / 3,673 | 628 / - / 4,559 | 529 / - / 4,559 | 327 | 1,211 | 3.8 | **7.5%** | 29 |
| `storm`, 1 | 141 / 404 / 696 | 137 / - / 321 | 163 / - / 696 | 186 / - / 412 | 12 | 824 | 3.5 | 0% | 8 |
| `storm`, 2 | 173 / 387 / 557 | 165 / - / 557 | 201 / - / 444 | 205 / - / 557 | 11 | 996 | 4.3 | 1.5% | 9 |

The bystanders had 136 / - / 696 and 170 / - / 557, and together 151 / 387 / 696, over a floor of 12. The storms had 152 / - / 404 and 185 / - / 444, over floors whose worst were 242 and 113.
In both varied runs, the slowest request was a first wake. Only 13 and 18 of their wakes were from `memory`, at 232 / - / 676 and 498 / - / 2,132, so a short run cannot give that tier's p99.

## thrash

It had one node of four workers, 120 actors, and 8 cores. The last five columns are a worker's time for each answer, beside its hold of 500 and its warm work of 24 to 31.

| run, step | latency | answers a second, of the floor's | slowest sync | faults | restore | saving | rest | stalled |
|---|---|---|---|---|---|---|---|---|
| 1, first lap | 9,835 / - / 27,272 | 2.2 of 5.9 | **562** | 644 | 143 | 277 | 268 | 20 |
| 1, 75% | 1,152 / 2,279 / 2,300 | 5.7 of 5.9 | 10 | 138 | 31 | 1 | 2 | 360 |
| 1, 90% | 6,615 / 45,814 / 52,364 | 5.8 of 7.2 | 14 | 170 | 33 | 1 | -43 | 667 |
| 1, 150% | 21,952 / - / 54,163 | 5.7 of 7.5 | 26 | 244 | 33 | 3 | -100 | 494 |
| 2, first lap | 7,710 / - / 10,700 | 3.5 of 5.9 | **614** | 349 | 65 | 87 | 127 | 21 |
| 2, 75% | 2,030 / 3,403 / 3,516 | 5.6 of 5.9 | 65 | 144 | 32 | 1 | 6 | 402 |
| 2, 90% | 7,789 / 56,553 / never, for two | 5.5 of 7.2 | **1,091** | 144 | 35 | 24 | -7 | 669 |
| 2, 150% | 22,255 / - / 54,191 | 5.5 of 7.5 | 33 | 214 | 29 | 1 | -54 | 555 |
| trial, first lap | 2,181 / - / 4,217 | 5.0 of 5.9 | 5 | 150 | 24 | 40 | 69 | 5 |
| trial, 75% | 422 / 805 / 849 | 5.9 of 5.9 | 8 | 133 | 29 | 0 | -3 | 224 |
| trial, 90% | 5,619 / 10,591 / 31,607 | 5.9 of 7.2 | 5 | 225 | 30 | 0 | -96 | 607 |
| trial, 150% for 25 s | 21,838 / 50,195 / 56,116 | 6.0 of 7.6 | 7 | 190 | 22 | 1 | -71 | 572 |

The trial ran alone on 32 cores, on the product of 146734f4, which lacks most of the fixes. So three things differ, and we cannot say which makes its 75% better.
Torpor serves 5.5 to 6.0 a second, and 75% asks for 6.0. That step is thus on the edge, where a few ms for each request move the p99 by seconds. **The first laps of runs 1 and 2 are spoiled, and are no baseline.**
The steps follow one another with no rest, so the tail of 90% includes requests that were still waiting when 150% began.

The same trial ran `packed --varied` on four nodes, with 432 actors for 50 s: 364 / 1,857 / 2,506, over a floor of 315. A time limit cut its last comparison of bytes short.

## workspace

One actor of each kind got 34 requests from the store, on 8 cores.

| kind, run | whole | twin | added | pause, p50 | CPU | MiB fetched |
|---|---|---|---|---|---|---|
| TypeScript, 1 | 785 / - / 4,837 | 217 / - / 4,268 | 139 / - / 1,040 | 330 | 3,389 | 54 |
| TypeScript, 2 | 414 / - / 4,286 | 150 / - / 4,231 | 131 / - / 1,007 | 449 | 2,961 | 57 |
| Python, 1 | 252 / - / 1,537 | 114 / - / 1,585 | 95 / - / 345 | 188 | 1,259 | 34 |
| Python, 2 | 252 / - / 1,491 | 170 / - / 1,622 | 64 / - / 351 | 205 | 1,279 | 32 |
| C++, 1 | 221 / - / 375 | 136 / - / 442 | 19 / - / 173 | 52 | 581 | 12 |
| C++, 2, with a steal of **14%** | 290 / - / 1,075 | 216 / - / 1,056 | 50 / - / 397 | 85 | 862 | 10 |

The last row shows what the twin is for. The host made the worst whole time 700 longer, and the worst added time only 224.
The crowd of workspaces, `idle`, `forks` and `first-use` have no baseline on a quiet machine.

## `thrash` at 75%, alone, in turn with format 8

The rows above raised the fear that the fixes had slowed `thrash`. So one driver played that step alone on 32 cores, on both builds in turn, with 300 requests in each run.

    journal/true-benchmarks/run.sh "thrash --short --loads 0.75 --program BUILD/bin/torpor"

| pair | b213b34e, p50 / p99 | b6007c81, p50 / p99 |
|---|---|---|
| 1 | 1,351 / 2,571 | 182 / 855 |
| 2 | 1,304 / 2,382 | 171 / 440 |
| 3 | 856 / 2,658 | 169 / 387 |

No answer was wrong. A limit of ours cut the last audit short in four runs: all of the old build's, and the second of the new. The first run waited 56 s for the host's processors.

**The gain is not explained.** No change between the two was meant for speed. The step lies near saturation, where a small saving shortens the queue greatly, and the baseline's 8 cores gave the new code the old one's figures.
We have not ruled out that the driver treats another program differently. Find the cause before claiming it.
