# The figures at the round's end

2027-01-10. Status: a record, of commits fb593346 and d943f55a against b213b34e.

We ran one benchmark at a time for 75 minutes, on a quiet machine of 32 cores whose host was shared.
In quiet runs, the p99 of `full --scatter` fell from about 1,170 ms to about 360. It still ages, and reached 444 after 150 wakes of each actor.
**Plain `full` had 308 and 334, which is worse than our last figures.** Node and `packed --varied` miss 500, and the host spoiled most of their runs.

    sudo journal/true-benchmarks/run.sh 'full --scatter --tiers store --program BUILD/bin/torpor' 'full --scatter --tiers store,store,store'
    sudo journal/true-benchmarks/run.sh 'full --tiers store' 'full --node --tiers store' 'packed --short --varied'

Times are in ms, as p50 / p99 / worst, or as p50 / worst for under 300 requests. *Old* is b213b34e, and the new build drove both. The two new commits ran on two machines of one kind, and differ in no code that these workloads use.
No answer was wrong, nothing was rolled back, and no audit was cut short. A star marks a steal of 2% or more. CPU time and bytes are for one request and its save. A row of `full` has 300 wakes from the store.

## `full --scatter`

*New* is fb593346. The builds ran in turn.

| run | whole | twin, the floor | added | first wakes | pause | CPU | MiB fetched, stored | steal, sync |
|---|---|---|---|---|---|---|---|---|
| old 1 | 899 / 1,215 / 1,926 | 63 / 83 / 85 | 836 / 1,158 / 1,859 | 1,904 / 2,506 | 127 | 1,154 | 51, 6.5 | 0%, 11 |
| new 1 | 294 / 364 / 528 | 64 / 87 / 93 | 234 / 307 / 442 | 418 / 479 | 155 | 1,646 | 449, 5.6 | 0%, 17 |
| old 2 | 930 / 1,164 / 1,210 | 62 / 84 / 89 | 870 / 1,103 / 1,158 | 2,199 / 2,856 | 137 | 1,190 | 50, 6.5 | 0%, 9 |
| new 2 | 293 / 359 / 411 | 65 / 88 / 93 | 230 / 308 / 342 | 400 / 430 | 156 | 1,623 | 449, 5.6 | 0%, 16 |
| its second phase | 277 / 368 / 397 | 64 / 85 / 103 | 213 / 312 / 340 | | 144 | 1,628 | 489, 5.7 | 0%, 22 |
| its third phase | 343 / 444 / 455 | 58 / 76 / 81 | 284 / 380 / 402 | | 184 | 1,797 | 517, 7.7 | 0%, 17 |
| old 3 | 955 / 1,167 / 1,174 | 62 / 83 / 92 | 892 / 1,100 / 1,105 | 2,296 / 2,784 | 138 | 1,201 | 50, 6.5 | 0.1%, 13 |
| new 3\* | 600 / 850 / 978 | 83 / 158 / 192 | 509 / 738 / 855 | 387 / 411 | 188 | 1,961 | 449, 5.6 | 7.9%, 21 |

- The target of 400 is met in three quiet phases of four. With a steal of 7.9%, the p50 doubled and the p99 was 850.
- The gain costs nine times the bytes fetched, about 40% more processor time, and about 20 ms in each pause.
- **It ages less than it did.** [11993932](last-figures-of-format-10.md) had p50s of 380, 550 and 767 in its three phases. The third phase here also stored more, as [the remedy](aging.md) does for an old actor. We do not know whether it levels off.

## `full` and `full --node`

*New* is d943f55a. No old run of `full` fitted, and only two new ones. **Every run of Node was spoiled by the host.**

| guest, run | whole | twin, the floor | added | first wakes | pause | CPU | MiB fetched, stored | steal, sync |
|---|---|---|---|---|---|---|---|---|
| runs, new 1 | 217 / 334 / 361 | 50 / 69 / 81 | 167 / 282 / 312 | 640 / 761 | 71 | 603 | 42, 6.2 | 0%, 6 |
| runs, new 2 | 253 / 308 / 318 | 53 / 73 / 83 | 201 / 254 / 267 | 573 / 720 | 80 | 656 | 42, 6.2 | 0%, 11 |
| Node, new 1\* | 531 / 1,577 / 1,828 | 129 / 547 / 2,009 | 388 / 1,203 / 1,499 | 730 / 1,483 | 295 | 3,025 | 447, 20.4 | 2.7%, 32 |
| Node, old 1\* | 2,523 / 9,387 / 11,040 | 190 / 662 / 3,863 | 2,261 / 9,218 / 10,470 | 4,962 / 6,101 | 393 | 3,441 | 229, 23.8 | 4.8%, 56 |
| Node, new 2\* | 431 / 43,340 / 44,165 | 118 / 1,288 / 1,499 | 321 / 43,140 / 43,918 | 552 / 1,090 | 307 | 3,584 | 439, 20.3 | 11.8%, 108 |
| Node, new 3\* | 1,128 / 2,586 / 4,088 | 248 / 1,129 / 1,577 | 837 / 1,985 / 3,500 | 1,302 / 2,282 | 443 | 4,291 | 440, 20.1 | 11.5%, 46 |

| Node's run | 60 with a collection | their twin | 240 with none | their twin |
|---|---|---|---|---|
| new 1\* | 900 / 1,828 | 386 / 2,009 | 496 / 1,281 | 115 / 351 |
| old 1\* | 2,960 / 11,040 | 462 / 3,863 | 2,397 / 10,092 | 174 / 372 |
| new 2\* | 751 / 43,184 | 343 / 1,499 | 406 / 44,165 | 105 / 733 |
| new 3\* | 1,606 / 4,088 | 613 / 1,577 | 1,042 / 2,877 | 225 / 438 |

- **`full` is slower than [11993932 was](last-figures-of-format-10.md),** whose p99 was 248 to 270, with 540 to 580 of CPU time and first wakes of 417 / 434. No time was stolen, and the twin and the bytes are alike.
  That was another machine, and the two did not run in turn. So we cannot tell a slower build from a slower disk. Running them in turn is the next step.
- **Node's p99 of 43 s is not explained.** In that run the processors waited about 2,000 s in all for the host's, if we count the run of `--varied` that followed it.
  We guess that a spell of steal built a queue, since the p50 was the best of the three. We kept no request's times, so a stall of our own is not ruled out.

## `packed --short --varied`

These are of d943f55a alone. Each run had about 320 requests, and kept up with its floor's 3.2 answers a second.

| run | latency | the floor's p99 | from `disk` | from `remote` | a request's warm time; its faults | CPU | MiB fetched, stored | steal, sync |
|---|---|---|---|---|---|---|---|---|
| 1\* | 488 / 1,551 / 1,866 | 475 | 482 / 1,866 | 643 / 1,551 | 187; 298 | 1,866 | 21, 1.1 | 4.1%, 14 |
| 2 | 381 / 1,174 / 1,246 | 449 | 360 / 1,176 | 760 / 1,246 | 184; 225 | 1,635 | 20, 1.1 | 1.6%, 12 |
| 3 | 262 / 733 / 811 | 307 | 264 / 811 | 461 / 805 | 123; 158 | 1,329 | 21, 1.2 | 0%, 7 |

Run 2 has no star, but lay between two spoiled runs, and its warm time was as long as run 1's. Only run 3 was quiet.
[Earlier that day](varied-in-turn.md), b213b34e had a p99 of 1,251 to 2,553, and 2b737610 had 661 to 671 over floors of about 240. So run 3 is 426 above its floor, and those were 415 to 432 above theirs.
It does not repeat the p50 of 220 and the p99 of 612 that [room for the next wakes](room-for-wakes.md) had.

## Not measured

`packed`, `storm` and `thrash` did not fit, nor did an old run and a third new run of `full`. Nor did anything that [the last figures](last-figures-of-format-10.md#not-measured) left out, except `--varied`.
A run takes 200 s for `--scatter` (240 for the old build), 210 for `full`, 275 to 330 for `--node`, and 250 to 340 for `--varied`.

## `full`, in turn with the release of format 10

To see whether `full` had become slower, 2b737610 and 5d23218b ran in turn, with `--actors 4 --wakes 60`. No answer was wrong. A cell has the p50 and the worst, and then the steal.

| pair | old | new |
|---|---|---|
| 1 | 189 / 247; 0% | 181 / 218; 0% |
| 2 | 202 / 235; 0% | 325 / 1,022; 5.0% |
| 3 | 560 / 845; 9.4% | 240 / 318; 0.4% |

**Only the first pair was quiet, and it shows no loss.** Its first wakes took 411 and 412. So the slower figures above were probably the machine's, but one pair does not prove it.
