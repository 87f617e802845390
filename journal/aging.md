# Why a scattered actor woke more slowly as it aged

2027-01-10. Status: in use.

The p50 of `full --scatter` [doubled in 150 wakes of each actor](last-figures-of-format-10.md#heavy-wakes). Its sweep had three costs that grow with age:
a trip through four locks for each run of pages, half-dead packs that were read frame by frame, and the dead pages themselves.
With those mended, its p50 goes from 274 to 292 ms over those wakes, where it went from 286 to 491. **A Node guest gained little.**

    go test -run none -bench SweepByAge ./internal/sandbox/pager
    sudo journal/true-benchmarks/run.sh 'full --scatter --actors 2 --rate 1.8 --twin=false --tiers store,store,store --wakes 100'

The quiet machine was virtual, with 32 cores (AMD EPYC). The local one gave us six cores (Intel) and a shared disk, at a load of 30 to 200.
*Old* is fa882d46. Times are in ms, as p50 and worst. **Each comparison is one pair, old first, and none is long enough for a p99.** Every answer and audit was right.

## Results

On the quiet machine, two actors had the real size. Both builds had [the tracing](heavy-tails.md).

| wakes of each actor | old | new | CPU of a cycle | pause, p50 | MiB fetched | MiB stored |
|---|---|---|---|---|---|---|
| 1 to 50 | 286, 364 | 274, 326 | 1,708, 1,592 | 113, 104 | 477, 448 | 6.5, 5.6 |
| 51 to 100 | 397, 490 | **290, 338** | 2,441, 1,641 | 138, 113 | 534, 489 | 6.4, 5.7 |
| 101 to 150 | 491, 1,018 | **292, 340** | 3,322, 1,712 | 238, 117 | 531, 517 | 6.4, **7.7** |

The host stole 2.5% of the old build's last phase, and 0.1% or less of the others. The sweep of the median wake read from 48 to 282 ms, and now does from 24 to 173.
**The load is lighter than that of the first figures,** which had six actors at 3 a second. So the target of 400 at p99 is not yet shown.

| other guests | machine | old | new |
|---|---|---|---|
| `--scatter`, one actor, thirds of 180 wakes | local | 364, 923; 431, 933; 511, 1,122 | 331, 379; 362, 400; 381, **1,546** |
| `--node`, one actor, thirds of 150 wakes | local | 433, 769; 426, 860; 482, 794 | 416, **1,041**; **474**, 874; 457, 686 |
| `--node`, MiB fetched in those thirds | local | 484, 546, 559 | 439, 484, 503 |
| runs, 50 wakes | quiet | 193, 219 | 175, 204 |
| runs, two first wakes | quiet | 332, 386 | **439, 467** |
| runs, four first wakes, in two pairs | local | 437, 550; 264, 306 | 301, 346; 272, 286 |

## The cause

A wake rewrites 205 pages at new places. Each leaves a hole in an old pack, and ends up alone among strangers in a newer one.
The benchmark above ages a checkpoint so, and then sweeps it into a real memory file. This is the quiet machine, with the packs in RAM.

| wakes | old | its CPU | its MiB | new | its CPU | its MiB |
|---|---|---|---|---|---|---|
| 5 | 104 | 1,224 | 412 | 95 | 1,080 | 421 |
| 75 | 175 | 1,369 | 531 | 110 | 1,006 | 477 |
| 150 | 211 | 1,686 | 520 | 143 | 1,115 | 504 |
| 400 | 290 | 2,066 | 517 | 171 | 1,149 | 492 |

- **Runs.** A young actor has under 2,000, and an old one tens of thousands. Each took the pager's lock twice, a buffer from a pool, and the lock of a list.
  A call now carries up to 64 pages, of any runs.
- **Packs under half live** went the way of a fault, with a plan and a map entry for each frame. That made 360 MB of garbage in a sweep, against a young actor's 25.
  It also hid the dead pages from the count of bytes. A large sweep of this machine's disk now reads across them, down to one live byte in eight.
- **Dead pages.** Compaction bounds them for the whole actor, so beside 1 GiB of files, the packs of memory could be 2.4 times its size.
  It also spent credit on the layout of a working set that a sweep never reads by itself, and each such copy made one more hole.
  An actor that is swept at every wake now has no such layout. It earns 1/256 of its memory as credit in each wake, and empties packs that are a quarter dead.

## What each change gains by itself

This is the benchmark at 400 wakes, on the local machine with the packs in RAM. Each row adds to those above it. The load kept changing, so the counts mean more than the times.

| change | ms | CPU | MiB read | requests | MiB stored by a save |
|---|---|---|---|---|---|
| none | 277 | 1,173 | 517 | 1,461 | 5.8 |
| many runs in one install | 376 | 1,071 | 517 | 1,459 | 5.8 |
| half-dead packs are read whole, and the plan is quicker | 207 | 1,022 | **993** | 1,831 | 5.8 |
| no layout, and cleaning with the usual credit; from another run | 215 | 1,040 | 642 | 821 | 5.8 |
| cleaning with the sweep's credit too | 146 | 584 | 492 | 636 | 7.4 |

The first change was not measured alone on many processors, where its locks should matter most.

**Each wake also waited for the last guest's memory to be dropped.** A restore maps its memory file, which takes 0.03 ms. It took 7 to 15 while the page tables of a large guest
were being dropped, in steps that each hold the process's memory map for reading. A long step is now followed by a pause, and such a wake's sweep begins at 13 ms, where it began at 20.

## The price

- An old swept actor stores about 1.6 MiB more in each cycle, which passes [compaction's first target](compaction.md) of 7.15 MiB. That spares each wake 150 MiB of reading.
  We did not try other shares than 1/256 and none.
- An old actor that is swept only now and then gets no such cleaning. Its sweep can read the third row's 993 MiB, in place of many small reads. We did not time that on a disk.

## The roofline

The disk gives 3.3 GB/s, so a young sweep takes 135 ms, and one of 1.2 times the bytes takes 160. The guest then needs about 110 ms. So 290 is within 10 of what this layout allows.

Two costs of age remain. An install of a lone page costs the kernel about 2 µs more than one in a run, which is 200 ms of processor time at 400 wakes. And a save rewrites 0.7 MiB of leaves.
Cleaning could copy each victim's missing neighbours too, and so make the runs whole again. We did not build that.

## Wrong guesses

- We guessed at more and smaller reads. That was one cause of three, and mending it alone doubled the bytes.
- We took a flat count of bytes to mean that the dead pages had levelled off. The sweep had only stopped reading across them.
- We expected a Node guest to age as much. Its old build hardly did in 150 wakes on six cores, where decoding is the limit. We did not run it on the quiet machine.
