# Trying to break sweeps of memory

2027-01-10. Status: a record.

A model that had not written [sweeps](sweeps.md) read their code and their changed tests, and ran a guest of 192 MiB that checks every byte.
No page was ever wrong. It found three faults, which are mended. The worst loaded all of a heavy guest's memory again as soon as it had been parked.

    sudo go test ./test -run 'TestASweptGuestStaysIntact|TestASweepTakesADamagedFrame'

The scripts for the rest were not kept. The load was about 100, on 32 cores, so no time here means much.

## What broke

- [SWM-1](bugs/SWM-1.md): a parking with no image freed no RAM. The tests of the pager missed it, since their stand-in for the sentry never faults in a lowering.
- [SWM-2](bugs/SWM-2.md): a heavy wake waited behind a background fill.
- [SWM-3](bugs/SWM-3.md): sweeps began however far a node was past its bound.

## What held

The guest works out what its memory should hold from the request alone. Four threads write, patch, free, unmap and move pages while the sweep goes on, and then check all of them.

- It stayed intact through pauses, parkings, a fork, a rewind, a killed node, a hint's fill, a sweep that a save cut short, and a copy with a flipped bit in each 100 KiB.
  Both tests also passed together on one busy core, in 107 s. The saves rewrite enough to compact the packs, but no test asserts that they do.
  With the planted bug `sweep-skips-the-patches` the first test fails, and with `sweep-trusts-a-raw-frame` the second.
- Ten such guests on a node of 1 GiB, under a hard limit of 1,100 MiB: the node lived, and nobody was rolled back. In another run with eight, the peak was 800 MiB.
- With every store server stopped or killed for 15 s, a guest that was parked with no image answered once they were back, with no rollback. A light guest with an image also waited for them.
- A guest that turned light was swept twice more. From the store, its next four wakes still prefetched 172 to 192 MiB as their working set, and the later ones 7.
  A guest that stays awake for 1.5 s is then filled in the background.

## Open: growth after light wakes

28 guests shared 28 workers and a `--node-memory` of 4,608 MiB. Each had one light wake from its packs, and then all got a heavy request at once. The cells are each run's peak, in MiB.

| build | the node's cgroup |
|---|---|
| fb5f72e0 | 4,067 |
| with sweeps, before SWM-3 | 4,913; 4,731 |
| sweeps take only free RAM | 4,743; 5,338 |
| no sweep is allowed | 4,962; 4,380 |

We first blamed the sweeps' sixteenth, and the last two rows show that to be wrong. The documents allow busy actors to pass the bound as they grow, but the old build did not in its one run.
The cause may be the smaller size that a node now expects of a wake from packs. We did not test that.

## The changed tests

| test | verdict |
|---|---|
| `TestABurstOfQuickFaultsLoadsEverything`, removed with its rule | *Burst* is now `TestEnoughFaultsBeginASweep`, which is stricter: it checks the exact count. *Trickle* is that test's save, which forgets the faults; slow faults between two saves now do begin a sweep, by design. *Far* is `TestNoSweepBeginsOnAFullLink`, which was weaker, since any bar passed on a link with room. It now checks that the bar is four times as high. |
| `TestUnloadingAgainstAFullCopy` | The same, in a helper. |
| the histories of `twin_test.go` | Stricter: they check `Sweep` beside `Load`. |
| the planted bug `frame-is-not-checked` | The same, in a renamed function. |

`TestASweepReadsLongStretchesAndAppliesPatches` and `TestASweepDoesNotWaitForPatches` needed some stretch to come within 500 ms, and the second would have hung otherwise. We saw neither fail. They now run on fake time, with the same checks.

## Only read

A parked guest whose packs are collected or leave the disk cache, a disk that hangs under a real node, and an actor that slept under an older build.
