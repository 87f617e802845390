# The figures of format 10

2027-01-10. Status: a record, of commits af1b5d9d and a813b5fa against b213b34e.

After the work on [sweeps](sweeps.md) and [overload](overload.md), we measured on a machine of 32 cores that ran nothing else, but whose host was shared.
`thrash` meets its targets at 75% and 90%, with a p99 of 150 to 174 ms. In quiet runs a heavy wake's p50 fell to about a third, and its p99 to a half.
**No heavy wake meets its target.** Many runs were spoiled, by the host or by our own lanes, and most rows for crowds are not measured.

    sudo journal/true-benchmarks/run.sh 'full --tiers store --scatter --program BUILD/bin/torpor' 'thrash --short --loads 0.75,0.9'

Times are in ms, as p50 / p99 / worst, or as p50 / worst for under 300 requests. *Old* is b213b34e. The new commit's benchmarks drove both builds. No answer was wrong in any run.
A star marks a steal of 2% or more, or a sync of 250 or more. CPU time and bytes are for one request and its save.

## Against the targets

| measure | old | new | target | verdict |
|---|---|---|---|---|
| `full`, p99 | 2,744\*, 8,703\*, 1,013 | 1,278\*, 485, 3,537\* | 220 | missed, and never run alone |
| `full --scatter`, p99 | 1,133, 1,149, 1,083 | 597, 509, 1,038 | 400 | missed |
| `full --node` with no collection, the worst of 240 | 27,299\*, 2,670, 2,472 | 1,311\*, 1,134, 13,180\* | a p99 of 450 | missed, even by the p50 |
| with a collection, the worst of 60 | 28,219\*, 3,587, 2,988 | 2,951\*, 1,652, 13,334\* | a p99 of 700 | missed, even by the p50 |
| `full --node`, added p99 | 26,231\*, 2,424, 2,452 | 1,531\*, 1,058, 12,832\* | 450 | missed |
| a pause after `--scatter`, p50 | 150, 140, 135 | 159, 163, 188 | no worse | missed |
| a pause after `--node`, p50 | 467\*, 344, 303 | 306\*, 308, 413\* | no worse | alike |
| a first wake of `--scatter`, p50 | 2,508, 2,581, 2,144 | 483, 686, 684 | 400 | missed |
| a first wake of `--node`, p50 | 1,740\*, 1,759, 2,139 | 1,223\*, 865, 1,064\* | 400 | missed |
| MiB that a light wake fetches | 45, 45, 45 | 44, 44, 44 | no more | met |
| `thrash` at 75%, p99 | 480, 311, 982 | 150, 152, 164 | 200 | met |
| `thrash` at 90%, p99 | not measured | 167, 165, 174 | 500 | met |
| `thrash`, the worst of 120 first wakes | 3,351, 2,655, 2,948 | 333, 279, 387 | a p99 of 500 | met |

These have no usable figure: `packed`, `packed --varied`, a killed node, every storm, goodput at 150% and 200%, one core for each worker, `workspace` and its crowd, `agents`,
reading all of an actor, stock gVisor, and links capped at 10 and 1 Gbit/s.

## Heavy wakes

*New* is af1b5d9d, which lacks 40 later commits. The builds ran in turn, old first. Each run has six actors of the real size, and 300 wakes from the store.
To fit an hour, **`full` and `full --node` ran side by side, on one disk and all 32 cores.** So the first wakes and early requests of `full` met the other's fill, and the rest met its reads.
`--scatter` began when both had been measured, and only its fill overlapped their audits. We interrupted the old build's audits of every byte, and the new build's nine were whole.

| guest, run | whole | twin, the floor | added | first wakes | pause | CPU | MiB fetched, stored | steal | slowest sync |
|---|---|---|---|---|---|---|---|---|---|
| runs, old 1\* | 700 / 2,744 / 3,101 | 80 / 232 / 291 | 610 / 2,672 / 3,023 | 504 / 523 | 154 | 793 | 45, 6.2 | 16.0% | 225 |
| runs, new 1\* | 415 / 1,278 / 1,529 | 63 / 105 / 119 | 350 / 1,204 / 1,453 | 550 / 747 | 112 | 629 | 44, 6.1 | 4.3% | 381 |
| runs, old 2\* | 426 / 8,703 / 9,163 | 55 / 134 / 305 | 371 / 8,636 / 9,060 | 832 / 926 | 110 | 655 | 45, 6.2 | 0.3% | 373 |
| runs, new 2 | 329 / 485 / 648 | 53 / 87 / 93 | 275 / 428 / 598 | 754 / 839 | 81 | 590 | 44, 6.1 | 0% | 43 |
| runs, old 3 | 411 / 1,013 / 1,358 | 56 / 89 / 129 | 351 / 964 / 1,317 | 2,151 / 4,347 | 105 | 667 | 45, 6.1 | 0.1% | 41 |
| runs, new 3\* | 569 / 3,537 / 3,777 | 62 / 153 / 196 | 509 / 3,428 / 3,683 | 4,153 / 5,216 | 156 | 874 | 44, 6.2 | 15.9% | 82 |
| scatter, old 1 | 959 / 1,133 / 1,473 | 69 / 88 / 89 | 891 / 1,063 / 1,402 | 2,508 / 3,039 | 150 | 1,199 | 51, 6.5 | 0.4% | 13 |
| scatter, new 1 | 330 / 597 / 617 | 58 / 87 / 97 | 272 / 536 / 554 | 483 / 596 | 159 | 1,713 | 478, 6.5 | 0% | 16 |
| scatter, old 2 | 946 / 1,149 / 1,190 | 63 / 85 / 92 | 886 / 1,085 / 1,131 | 2,581 / 3,143 | 140 | 1,210 | 50, 6.5 | 0% | 12 |
| scatter, new 2 | 333 / 509 / 526 | 58 / 75 / 84 | 281 / 447 / 465 | 686 / 811 | 163 | 1,708 | 477, 6.5 | 0% | 18 |
| scatter, old 3 | 917 / 1,083 / 1,551 | 61 / 88 / 94 | 856 / 1,024 / 1,479 | 2,144 / 2,819 | 135 | 1,171 | 50, 6.5 | 0% | 9 |
| scatter, new 3 | 530 / 1,038 / 1,296 | 68 / 105 / 123 | 459 / 963 / 1,226 | 684 / 741 | 188 | 1,962 | 478, 6.5 | 1.9% | 84 |
| Node, old 1\* | 14,004 / 26,453 / 28,219 | 230 / 1,437 / 3,357 | 13,722 / 26,231 / 27,734 | 1,740 / 3,633 | 467 | 3,662 | 227, 21.9 | 15.3% | 61 |
| Node, new 1\* | 584 / 1,889 / 2,951 | 143 / 878 / 2,181 | 413 / 1,531 / 2,527 | 1,223 / 1,329 | 306 | 2,833 | 491, 23.4 | 2.6% | 24 |
| Node, old 2 | 1,469 / 2,857 / 3,587 | 156 / 993 / 1,877 | 1,323 / 2,424 / 3,272 | 1,759 / 3,411 | 344 | 3,048 | 240, 23.1 | 0.3% | 35 |
| Node, new 2 | 544 / 1,441 / 1,652 | 116 / 510 / 1,014 | 430 / 1,058 / 1,173 | 865 / 1,343 | 308 | 2,768 | 482, 23.9 | 0% | 35 |
| Node, old 3 | 1,590 / 2,879 / 2,988 | 150 / 827 / 1,795 | 1,384 / 2,452 / 2,615 | 2,139 / 5,395 | 303 | 2,972 | 219, 22.2 | 0.1% | 38 |
| Node, new 3\* | 5,151 / 12,986 / 13,334 | 165 / 698 / 1,221 | 4,823 / 12,832 / 13,027 | 1,064 / 2,139 | 413 | 3,861 | 485, 23.7 | 15.6% | 140 |

| Node's run | 60 with a collection | their twin | 240 with none | their twin |
|---|---|---|---|---|
| old 1\* | 13,647 / 28,219 | 562 / 3,357 | 14,050 / 27,299 | 212 / 634 |
| new 1\* | 922 / 2,951 | 372 / 2,181 | 542 / 1,311 | 128 / 331 |
| old 2 | 2,167 / 3,587 | 406 / 1,877 | 1,414 / 2,670 | 141 / 318 |
| new 2 | 1,025 / 1,652 | 335 / 1,014 | 515 / 1,134 | 108 / 233 |
| old 3 | 2,172 / 2,988 | 407 / 1,795 | 1,472 / 2,472 | 139 / 285 |
| new 3\* | 5,197 / 13,334 | 431 / 1,221 | 4,976 / 13,180 | 149 / 453 |

- **`--scatter` is the one clean comparison.** Its gain costs over nine times the bytes, and 40 to 70% more processor time. In the third run, with a steal of 1.9% and a slower disk, the tail gained almost nothing.
- **Plain `full` cannot be judged.** [Alone](baseline-of-format-9.md), 6c364da6 had a p99 of 340 to 372. These runs do not show whether a light wake has become slower.
- At a steal of 15%, neither build keeps up with two Node wakes a second.
- The twin's own worst collection took 1 to 3.4 s, so no wake could have met 700 in these runs.

## thrash, alone

*New* is a813b5fa. One node had four workers, 120 actors and 8 cores. Each new run checked 982 answers, and its audit was whole. A time limit cut the old runs' audits short. No time was stolen.

| run, step | latency | floor | answers a second, of the floor's | CPU, with a hold of 500 | MiB fetched, stored | slowest sync |
|---|---|---|---|---|---|---|
| new 1, first lap | 186 / 333 | 23 | 5.9 of 5.9 | 754 | 2, 4.4 | 10 |
| new 1, 75% | 127 / 150 / 167 | 23 | 5.9 of 5.9 | 756 | 6, 5.0 | 7 |
| new 1, 90% | 123 / 167 / 175 | 23 | 7.2 of 7.2 | 727 | 7, 6.2 | 6 |
| new 2, first lap | 163 / 279 | 18 | 5.8 of 5.9 | 779 | 2, 4.4 | 4 |
| new 2, 75% | 124 / 152 / 159 | 18 | 5.9 of 5.9 | 756 | 6, 5.0 | 10 |
| new 2, 90% | 123 / 165 / 183 | 18 | 7.2 of 7.2 | 705 | 7, 6.0 | 10 |
| new 3, first lap | 198 / 387 | 31 | 5.8 of 5.9 | 832 | 2, 4.4 | 4 |
| new 3, 75% | 135 / 164 / 165 | 31 | 5.9 of 5.9 | 784 | 6, 5.0 | 16 |
| new 3, 90% | 134 / 174 / 228 | 31 | 7.2 of 7.2 | 744 | 7, 6.3 | 6 |
| old 1, first lap | 2,250 / 3,351 | 22 | 5.0 of 5.9 | 818 | 0, 4.4 | 10 |
| old 1, 75% | 166 / 480 / 651 | 22 | 5.9 of 5.9 | 783 | 0, 5.0 | 13 |
| old 2, first lap | 1,400 / 2,655 | 27 | 5.2 of 5.9 | 820 | 0, 4.4 | 8 |
| old 2, 75% | 151 / 311 / 389 | 27 | 5.9 of 5.9 | 759 | 0, 5.0 | 9 |
| old 3, first lap | 1,821 / 2,948 | 23 | 5.2 of 5.9 | 781 | 0, 4.4 | 10 |
| old 3, 75% | 444 / 982 / 1,041 | 23 | 5.8 of 5.9 | 814 | 0, 5.0 | 13 |

**These runs were not in turn with the old build.** We called `run.sh` from the old checkout, whose benchmark has no `--short`, so its three runs failed at once.
The old rows are from a quarter of an hour later, on another machine of the same kind, with `--loads 0.75`.
[Earlier](baseline-of-format-9.md), alone on 32 cores, b213b34e had a p99 of 2,382 to 2,658 at 75%, and b6007c81 had 387 to 855. So the old build's figure varies eightfold between occasions, and that earlier gain is in doubt.

## Four crowds at once, which spoiled each other

    sudo LIMIT=330 journal/true-benchmarks/in-turn.sh crowds BUILD/bin/torpor

*New* is d8e6d970. **Our wrong guess** was that four clusters could share the disk. `storm` and `packed --varied` never finished their set-up, the other two were measured beside it, and no audit ended.

| `packed`, run | latency | never served, of about 320 | floor | CPU | MiB fetched, stored | steal | slowest sync |
|---|---|---|---|---|---|---|---|
| old 1\* | 270 / 7,517 / 11,176 | 0 | 38 | 989 | 8, 1.4 | 0.1% | 416 |
| new 1 | 20,909 / never | 142 | 23 | 1,247 | 5, 1.1 | 1.6% | 213 |
| old 2\* | 3,642 / never | 80 | 35 | 1,078 | 8, 1.2 | 0% | 322 |
| new 2\* | 1,172 / 18,806 / 20,286 | 0 | 27 | 1,083 | 7, 1.6 | 0.6% | 273 |
| old 3 | 366 / 9,423 / 26,912 | 0 | 28 | 923 | 9, 1.6 | 0% | 192 |
| new 3\* | 420 / 14,306 / 16,964 | 0 | 18 | 940 | 6, 1.6 | 0% | 357 |

The cells below are for 75%, 90% and 150%, whose floors answer 5.9, 7.2 and 7.5 a second. The second run of the new build gave no report.

| `thrash`, run | first lap | never served, of 300, 300 and 241 | answers a second | slowest sync | the first lap's steal and sync |
|---|---|---|---|---|---|
| old 1\* | 12,138 / 44,342 | 39, 216, 224 | 3.4, 4.0, 1.2 | 415, 8, 7 | 0.6%, 403 |
| new 1\* | 17,562 / 42,817 | 291, 300, 241 | 0.2, none, none | 93, 33, 4 | 3.2%, 317 |
| old 2\* | 25,078 / never | 252, 300, 241 | 1.0, none, none | 212, 3, 3 | 0.1%, 549 |
| old 3\* | 23,686 / 59,888 | 79, 274, 241 | 3.7, 1.5, none | 181, 8, 4 | 0.1%, 595 |
| new 3\* | 12,973 / 39,313 | 82, 277, 231 | 3.9, 1.0, 0.2 | 357, 14, 4 | 0.2%, 282 |

They compare nothing, but leave two questions.

- **Neither build recovered,** even once syncs were quick again. We did not find out why, and did not record whether the disk was full.
- The new build's `packed` was the worse in two pairs of three, and its finite p99s are the higher. It may bear a saturated disk less well.
