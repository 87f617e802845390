# Compaction

**The problem.** Each save leaves dead pages in old packs, and scatters what the next wake reads. We set four
bars, and they pull against each other:

1. A cycle stores at most 1.5 times what changed, plus 1 MiB, and fetches at most twice what it touched.
2. The store holds at most twice the live bytes.
3. Requests per wake stay within 1.25 times the tenth cycle's.
4. So does the number of packs.

**The first three are met in every variant below. The fourth is missed in two.**

## What it does
Compaction is a part of a save. A background job would need a lease and a commit of its own, and would
have to wake sleeping actors, which make no garbage anyway. The manifest's table of live bytes says what to do with no I/O.

Each save earns credit: what is left of the first bar. Two thirds go to cleaning and the rest to layout, and what one cannot use goes to the other.
(The tables below are from an even split, with which a small old actor had up to 1.24 times a young one's packs. Now it has 1.17.)
Pages that were added earn for 8 MiB at most: a first fill used to earn so much that the next twelve saves stored 7.7 MiB each, not 6.7.

- **Layout** plans the next wake's requests, and copies the pages of those that would bring under 512 KiB, or be mostly waste.
- **Cleaning** starts when there are a fifth more packs than the live bytes need. It merges the emptiest.
  A pack joins only others that are together about its size, so small ones are not copied again and again.
- Above 1.9 times the live bytes, or 1.75 times plus 16 MiB if that is less, cleaning ignores its credit. That is what frees the store after a big delete.

What cannot be read within a second stays where it is, and the save goes on.

## Results
The engine alone, over a store in RAM, with caches dropped before every wake. The actor has 400 MiB of memory and 1 GiB
of disk. A request touches 22.6 MiB and changes 4, a fifth of each at new places. Each cell is the mean of
cycles 6 to 15, and then of the last fifth of the run. Times are left out: the machine was very busy.

    go test -v -timeout 30m -run OldActor ./internal/checkpoint -scale 16 -variant-cycles 2500

| variant | cycles | fetched, MiB | stored, MiB | requests | packs | held over live |
|---|---|---|---|---|---|---|
| bar | | 45 | 7 | × 1.25 | × 1.25 | 2 |
| rewrites the same 64 KiB runs | 5,000 | 22.6, 26.0 | 4.3, 6.0 | 101, 110 | 380, 426 | 1.04, 1.15 |
| roaming: rewrites any of the runs that it reads | 2,500 | 24.9, 27.1 | 6.6, 6.7 | 108, 126 | 376, **529** | 1.04, 1.40 |
| roaming, by single pages | 1,500 | 27.5, 32.7 | 6.8, 6.7 | 1118, 1214 | 377, **591** | 1.05, 1.62 |
| roaming, data that compresses | 2,500 | 3.9, 4.5 | 1.2, 1.7 | 80, 82 | 55, 64 | 1.03, 1.20 |

About 64 of those requests, or 1,000 by single pages, are faults at new places. With four times the memory and disk, the first
30 cycles fetched 23.1 MiB against 23.2, stored 4.7 against 4.8, and made 130 requests against 128.

The command above fails on the two figures in bold. The counts level off, but at 1.4 and 1.6 times the tenth cycle's.
The test suite runs a sixteenth of this size, where the spare 1 MiB goes further and all four bars hold.

## What was tried
On the roaming variant, after 700 to 1,000 cycles:

| | stored, MiB | requests, young and old | packs |
|---|---|---|---|
| credit of two fifths of the change; clean packs under half full | 6.1 | 264, 251 | 597 |
| all that the bar allows, three quarters to cleaning; packs up to two thirds full; better prefetch | 6.7 | 116, 158 | 493 |
| packs up to half full; gather requests under 512 KiB, not 256; the disk first | 6.7 | 108, 145 | 467 |
| **the same, half to cleaning** | 6.7 | 107, 125 | 532 |

There is not enough credit for both. We gave it to requests, which a user waits for. An extra pack costs a row in
the manifest and some disk, which the second bar bounds.

## The limit

After 5,000 cycles of a real guest, the store held 1.99 times its data, in each of three runs. We first blamed garbage that awaited a vacuum,
but that store was a folder. An old actor simply sits at the limit, which was 1.9, and its template made up the rest. A lower limit means more copying, so
the first two bars pull against each other. `torpor bench full --tiers store --actors 1 --rate 0`, one run each on a busy machine, with counts only:

| data, MiB | cycles | limit | store over data | stored in the last tenth, MiB (bar 7.15) |
|---|---|---|---|---|
| 214 | 1,000 | 1.9 | 2.54 | 6.99 |
| 214 | 1,000 | 1.5, plus 16 MiB | 2.13 | **7.96** |
| 570 | 2,200 | 1.9 | 2.10 | 6.76 |
| 570 | 2,200 | 1.7, plus 16 MiB | 1.94 | **7.16** |
| 570 | 2,200 | 1.6, plus 16 MiB | 1.83 | **7.40** |
| 1,424 | 5,000 | **1.75, plus 16 MiB** | 1.84 | 6.39 |

The template weighs more in the small runs. The last run also had a later change, which gives cleaning two thirds of the credit.
On store servers, garbage that awaits a vacuum adds up to a fifth while packs are being deleted, which can pass the bar until they pause. We have not measured that case.

## Wrong guesses
- I first kept small actors to one spare pack. A 20 MiB actor then stored 0.5 MiB a cycle, where three spare packs cost 0.19.
- I took a flat count of requests for success. The first version was flat because its young wakes were as bad as its old ones.
- I expected bridging more of the small gaps, up to two thirds of the wanted bytes, to mend the roaming variant. It did nothing there (144 requests
  before, 145 after). By single pages, that and the even split together took 1,783 requests to 1,213.

- The credit was first all that the bar allows of what the *engine* sees change, and could be spent at once. A real Python guest that
  rewrites 4.1 MiB dirties 4.9, so it stored 7.6 MiB a cycle against a bar of 7.15, and single saves reached 14.7. The allowance is now three tenths
  of the change plus 640 KiB (6.6 to 6.8 MiB for that guest), and layout spends no more than that in one save. The tables above are from before.

## Not tried
New pages that will stay cold share a pack with hot ones, so each is copied once when the hot ones die. Writing them
straight into the pack of cleaning's survivors would save up to 0.8 MiB a cycle, which might be enough for the fourth bar.
