# Compaction

2027-01-04. Status: in use.

Each save leaves dead pages in old packs, and scatters what the next wake reads, so an old actor would cost more than a young one.
So each save also copies a limited amount of old data, to empty old packs and to put together the pages that a wake reads.
Three of our four targets are met. The number of packs misses its target in two variants, and levels off at 1.4 and 1.6 times a young actor's.

    go test -v -timeout 30m -run OldActor ./internal/storage/checkpoint -scale 16 -variant-cycles 2500

An actor that is swept at every wake has [other rules](aging.md).

## The problem

Each save leaves dead pages in old packs, and scatters what the next wake reads. We set four
targets, and they pull against each other. A cycle is one wake and one save.

1. **Bytes for each cycle.** A cycle stores at most 1.5 times what changed, plus 1 MiB, and fetches at most twice what it touched.
2. **Size of the store.** The store holds at most twice the live bytes.
3. **Requests.** A wake makes at most 1.25 times as many requests to the store as in the tenth cycle.
4. **Packs.** The actor has at most 1.25 times as many packs as in the tenth cycle.

**The first three targets are met in every variant below. The fourth is missed in two.**

## What it does
Compaction is a part of a save. A background job would need a lease and a commit of its own, and would
have to wake sleeping actors, which make no garbage anyway. The manifest's table of live bytes says what to do with no I/O.

Each save earns *credit*: the bytes that it may still store under the first target. Two thirds go to cleaning and the rest to layout, and what one cannot use goes to the other.
(The tables below are from an even split. With that, a small old actor had up to 1.24 times a young one's packs. Now it has 1.17.)
Pages that were added earn credit for 8 MiB at most. Writing an actor's first data used to earn so much that the next twelve saves stored 7.7 MiB each, not 6.7.

- **Layout** plans the next wake's requests, and copies the pages of those that would bring under 512 KiB, or be mostly waste.
- **Cleaning** starts when there are a fifth more packs than the live bytes need. It merges the emptiest.
  A pack is merged only with others that are together about its size, so small packs are not copied again and again.
- Cleaning ignores its credit when the packs hold over 1.9 times the live bytes, or 1.75 times plus 16 MiB if that is less. That is what frees the store after a big delete.

What cannot be read within a second stays where it is, and the save goes on.

## Results
We ran the checkpoint engine alone, over a store in RAM, with caches dropped before every wake. The actor has 400 MiB of memory and 1 GiB
of disk. A request touches 22.6 MiB and changes 4, and a fifth of each is at new places. A *roaming* actor rewrites any of the runs that it reads.
Each cell has two means: that of cycles 6 to 15, and that of the last fifth of the run. Times are left out, because the machine was very busy.

| variant | cycles | fetched, MiB | stored, MiB | requests | packs | bytes held over live bytes |
|---|---|---|---|---|---|---|
| the target | | 45 | 7 | × 1.25 | × 1.25 | 2 |
| rewrites the same 64 KiB runs | 5,000 | 22.6, 26.0 | 4.3, 6.0 | 101, 110 | 380, 426 | 1.04, 1.15 |
| roaming, by runs | 2,500 | 24.9, 27.1 | 6.6, 6.7 | 108, 126 | 376, **529** | 1.04, 1.40 |
| roaming, by single pages | 1,500 | 27.5, 32.7 | 6.8, 6.7 | 1118, 1214 | 377, **591** | 1.05, 1.62 |
| roaming, with data that compresses | 2,500 | 3.9, 4.5 | 1.2, 1.7 | 80, 82 | 55, 64 | 1.03, 1.20 |

About 64 of those requests are faults at new places, or 1,000 in the variant by single pages. With four times the memory and disk, the first
30 cycles fetched 23.1 MiB against 23.2, stored 4.7 against 4.8, and made 130 requests against 128.

The command at the top of this entry fails on the two figures in bold. The counts of packs level off, but at 1.4 and 1.6 times the tenth cycle's.
The test suite runs a sixteenth of this size, where the spare 1 MiB goes further and all four targets are met.

## What was tried
These figures are from the roaming variant, after 700 to 1,000 cycles. Each row keeps the settings above it that it does not change.

| settings | stored, MiB | requests, young and old | packs |
|---|---|---|---|
| the credit is two fifths of the change; cleaning takes packs that are under half full | 6.1 | 264, 251 | 597 |
| the credit is all that the target allows; cleaning gets three quarters of it, and takes packs up to two thirds full; better prefetch | 6.7 | 116, 158 | 493 |
| cleaning takes packs up to half full; layout gathers requests under 512 KiB, not 256, and does the disk first | 6.7 | 108, 145 | 467 |
| **cleaning gets half of the credit, and takes packs up to half full** | 6.7 | 107, 125 | 532 |

There is not enough credit to keep both the requests and the packs down. We spent it on the requests, which a user waits for. An extra pack costs a row in
the manifest and some disk, which the second target bounds.

## The limit

After 5,000 cycles of a real guest, the store held 1.99 times its data, in each of three runs. We first blamed garbage that awaited a vacuum,
but that store was a folder, which needs no vacuum. An old actor simply sits at the limit above which cleaning ignores its credit. That limit was 1.9, and the actor's template made up the rest.
A lower limit means more copying, so the first two targets pull against each other.
We ran `torpor bench full --tiers store --actors 1 --rate 0` once for each row. The machine was busy, so the table has only counts.

| data, MiB | cycles | limit | store over data | stored by a save in the last tenth, MiB (target 7.15) |
|---|---|---|---|---|
| 214 | 1,000 | 1.9 | 2.54 | 6.99 |
| 214 | 1,000 | 1.5, plus 16 MiB | 2.13 | **7.96** |
| 570 | 2,200 | 1.9 | 2.10 | 6.76 |
| 570 | 2,200 | 1.7, plus 16 MiB | 1.94 | **7.16** |
| 570 | 2,200 | 1.6, plus 16 MiB | 1.83 | **7.40** |
| 1,424 | 5,000 | **1.75, plus 16 MiB** | 1.84 | 6.39 |

The template weighs more in the small runs. The last run also had a later change, which gives cleaning two thirds of the credit.
On store servers, garbage that awaits a vacuum adds up to a fifth while packs are being deleted. That can pass the target until the deletions pause. We have not measured that case.

## Wrong guesses
- We first allowed small actors only one spare pack. A 20 MiB actor then stored 0.5 MiB a cycle, where three spare packs cost 0.19.
- We took a flat count of requests for success. The first version was flat because its young wakes were as bad as its old ones.
- We expected to mend the roaming variant by reading across more of the small gaps, up to two thirds of the wanted bytes. It did nothing for that variant (144 requests
  before, 145 after). For the variant by single pages, that change and the even split together took 1,783 requests to 1,213.
- The credit was first all that the target allows for the change that the *engine* sees, and could be spent at once. But a real Python guest that
  rewrites 4.1 MiB dirties 4.9. So it stored 7.6 MiB a cycle against a target of 7.15, and single saves reached 14.7. The credit is now three tenths
  of the change plus 640 KiB, and layout spends no more than that in one save. That guest now stores 6.6 to 6.8 MiB. The tables above are from before this change.

## Not tried
New pages that will stay cold share a pack with hot ones, so each is copied once when the hot ones die. Writing them
straight into the pack of cleaning's survivors would save up to 0.8 MiB a cycle, which might be enough for the fourth target.
