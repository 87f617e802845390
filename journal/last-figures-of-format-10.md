# The last figures of format 10

2027-01-10. Status: a record, of commits d9cdd248, 1dbbf9c6 and 11993932.

After [the new scheduler](grants.md) and the work on [heavy](heavy-tails.md) and [small](small-tails.md) wakes, we had 75 minutes of a quiet machine of 32 cores, and ran one benchmark at a time.
`full` has a p99 of 248 to 270 ms, and `thrash` 135 to 213 up to 90%. The crowds are not shown to be quicker than at 1290e299, and `packed` and the storm may be a little slower.
**No heavy wake meets its target, and `--scatter` ages:** its p50 doubled in 150 wakes of each actor.

    sudo journal/true-benchmarks/run.sh 'full --scatter --tiers store,store,store' 'storm --short' 'packed --short --rate 0.8 --duration 52s'
    sudo taskset -c 0-7 journal/true-benchmarks/run.sh 'thrash --short --program BUILD/bin/torpor'

Times are in ms, as p50 / p99 / worst, or as p50 / worst for under 300 requests. *Old* is 1290e299. The crowds ran in turn, old first, and the new build drove both.
No answer was wrong, and every audit was whole. A star marks a steal of 2% or more. *The tail* is the means of the slowest hundredth: queue, lease, restore and guest.

## Heavy wakes

These are of 11993932 alone, since no time was left for pairs. Six actors had the real size. **Each guest had one fill,** so its phases of 300 wakes are not independent runs.

| guest, phase | whole | twin, the floor | added | pause | CPU | MiB fetched | steal, sync | the tail | target for the p99 |
|---|---|---|---|---|---|---|---|---|---|
| runs, 1 | 195 / 270 / 286 | 41 / 69 / 76 | 154 / 219 / 242 | 65 | 540 | 42 | 0%, 6 | 4, 5, 42, 224 | 220 |
| runs, 2 | 209 / 266 / 283 | 46 / 72 / 76 | 162 / 223 / 240 | 68 | 579 | 42 | 0.1%, 27 | 4, 6, 42, 221 | |
| runs, 3 | 214 / 248 / 262 | 51 / 72 / 77 | 164 / 202 / 224 | 70 | 580 | 42 | 0%, 7 | 4, 4, 37, 208 | |
| scatter, 1 | 380 / 671 / 711 | 64 / 93 / 138 | 321 / 613 / 636 | 198 | 1,926 | 476 | 0.7%, 22 | 4, 17, 63, 616 | 400 |
| scatter, 2 | 550 / 724 / 729 | 63 / 98 / 109 | 481 / 659 / 675 | 230 | 2,341 | 534 | 0.2%, 21 | 4, 4, 45, 670 | |
| scatter, 3 | 767 / 936 / 1,014 | 75 / 101 / 106 | 691 / 863 / 917 | 258 | 3,014 | 531 | 0%, 28 | 14, 26, 79, 857 | |
| Node, 1 | 480 / 1,413 / 1,719 | 118 / 537 / 1,438 | 358 / 973 / 1,346 | 340 | 2,896 | 481 | 0.1%, 20 | 7, 9, 63, 1,521 | 450 added |
| its 60 with a collection | 841 / 1,719 | 359 / 1,438 | 471 / 1,346 | | | | | | 700 |
| its 240 with none | 461 / 728 | 110 / 248 | 349 / 574 | | | | | | 450 |

The first wakes took 417 / 434, 674 / 771 and 653 / 859, and the target for their p50 is 400.

- **`--scatter` ages.** The guest's part of the middle half rose from 325 to 489 and 701, while the restore stayed at 50 and the twin near 70. The last rise came with no more bytes.
  We guess that rewritten pages spread over ever more packs, so that a sweep makes more and smaller reads. We did not trace it. Every earlier figure of a sweep was of a young actor.
- Its first phase is no quicker than [af1b5d9d's](figures-of-format-10.md), whose p50s were 330, 333 and 530 on another day. So the gain that small runs showed is not seen here.
- b213b34e had a p99 of 1,083 to 1,149 for `--scatter` and about 2,870 for Node, and 6c364da6 had 340 to 372 for `full`. None of them ran in turn with these.

## thrash

*New* is 1dbbf9c6. One node had four workers and 8 cores. The floor's p99 was 18 to 30, and the slowest sync 35.

| run | 120 first wakes | 75% | 90% | the tail at 90% | answers a second at 150%, of the floor's | the most steal |
|---|---|---|---|---|---|---|
| old 1\* | 209 / 1,055 | 137 / 373 / 405 | 138 / 294 / 351 | 4, 4, 26, 299 | 7.40 of 7.50 | 5.2% |
| new 1 | 145 / 237 | 140 / 193 / 200 | 133 / 213 / 221 | 47, 3, 29, 136 | **6.90 of 7.70** | 0.2% |
| old 2 | 140 / 300 | 119 / 167 / 224 | 112 / 136 / 155 | 27, 2, 18, 98 | 7.85 of 7.70 | 0% |
| new 2 | 147 / 182 | 115 / 138 / 153 | 113 / 150 / 182 | 28, 3, 18, 109 | 7.80 of 7.65 | 0% |
| old 3 | 142 / 212 | 137 / 177 / 195 | 153 / 227 / 291 | 24, 4, 33, 196 | 7.35 of 7.70 | 0.2% |
| new 3 | 144 / 205 | 112 / 135 / 142 | 115 / 148 / 160 | 2, 4, 30, 117 | 7.70 of 7.70 | 0% |

The targets of 200 and 500 are met. That of 92% at 150% is missed once, by 90%: that run's slowest requests stood still for 1.1 s in their holds, and we do not know why.

## The storm

*New* is 1dbbf9c6, on all 32 cores. **Only two pairs fitted.** The workers were never saturated, so this is a mild storm. The floor's worst was 15 or less, but 80 in old 2.

| run | about 190 bystanders | the storm's 80 | the tail | steal, sync |
|---|---|---|---|---|
| old 1 | 141 / 286 | 159 / 310 | 39, 10, 30, 244 | 0.5%, 10 |
| new 1 | 141 / 316 | 172 / 399 | 32, 6, 47, 270 | 0.7%, 6 |
| old 2 | 125 / 294 | 141 / 248 | 53, 7, 21, 175 | 0%, 6 |
| new 2 | 137 / 262 | 162 / 353 | 24, 4, 19, 230 | 0%, 5 |

Over both runs, the bystanders' p99 is 275 new and 266 old, which misses the floor and 150. The storm itself was slower in both pairs.

## packed

*New* is d9cdd248, which still filled guests on lent RAM. To fit about 334 requests into 52 s, the rate was twice the usual, so some arrivals queue even on the floor.

| run | latency | the floor's p99 | CPU | the tail | of which stalled in a hold | steal, sync |
|---|---|---|---|---|---|---|
| old 1 | 149 / 283 / 485 | 12 | 885 | 42, 6, 29, 271 | 109 | 0%, 9 |
| new 1 | 159 / 431 / 567 | 158 | 916 | 36, 4, 22, 433 | 294 | 0%, 19 |
| old 2 | 143 / 419 / 762 | 171 | 891 | 13, 6, 21, 522 | 428 | 0%, 7 |
| new 2 | 151 / 273 / 279 | 10 | 842 | 40, 5, 26, 200 | 38 | 0%, 6 |
| old 3\* | 3,146 / 7,634 / 7,796 | 106 | 1,475 | 6,156, 59, 122, 1,381 | 434 | 28.5%, 60 |
| new 3\* | 1,311 / 6,595 / 11,516 | 210 | 1,683 | 5,401, 20, 93, 2,991 | 1,825 | 30.8%, 25 |

The target of 150 is missed. The p50 is 6% higher in both quiet pairs.

## Not measured

`packed --varied`, a killed node, a saturated store, goodput at 200%, one core for each worker, `forks`, `workspace` and its crowd, `agents`, reading all of an actor, stock gVisor and capped links.
A pair of builds takes 3 minutes to make. One run takes 190 s for `thrash --short`, 180 for `storm --short`, 420 for three phases of `full`, and 255 for one of `--node`.
