# What to prefetch

2027-01-04. Status: in use. [matched-working-sets](matched-working-sets.md) adds to it once the request is known.

A wake is much faster if its pages are prefetched, but it may fetch no more than twice what the guest then touches.
We rank pages by how often and how lately the guest used them after its last eight wakes, and ignore wakes that were unusually large or small.
On five made-up patterns, this was the only one of three rules that always fetched less than twice what was touched.

    go test -v -run SimplerRules ./internal/storage/checkpoint/workset

## The problem

In [our early experiments](early-experiments.md), at a 3 ms round trip, a guest that read 20 MiB woke in 674 ms when nine tenths of it was
prefetched and in 1,578 ms when none was. Even a tiny guest took 441 ms, at a round trip of 0.8 ms, before anything had been learnt. So we
must learn from a single *awake period*, which is the time from one wake to the next sleep. But we may fetch only twice what is touched, and
a guest's first awake period, or a backup that it runs, touches everything.

## The rule

Memory and the disk each have their own history. Below, "the space" is all the pages of one of them.
Each page has a byte, with a bit for each of the last eight awake periods. An awake period counts once, however often it is saved.

- Pages are ranked by how many awake periods touched them, and how lately. A wake fetches the best pages, up to 1.125 times
  what the median period or the last period touched, whichever is larger.
- A page that only the last awake period touched is fetched in three cases: if such pages were used again last time (one in five is enough),
  if there are suddenly twice as many of them, or if the guest has had under three awake periods.
- A **sweep** is an awake period that touches most of the space and twice the usual amount, or else four times the usual amount and over
  64 MiB. A first awake period is a sweep if it touches most of the space and over 16 MiB, or over 128 MiB. Only the beginning of a sweep is
  remembered.
- A **short** awake period, which touches under a quarter of the usual amount, is merged into the period before it, and does not make older
  ones count for less.
- The third sweep or short awake period in a row is taken as the guest's new habit.

The history is in the manifest, so it costs no round trip, and a warm template's clones start with the template's.

## Against simpler rules
Each cell gives the bytes fetched over the bytes touched, and then the share of touched pages that were left to faults. The patterns are
made up, and are not traces of real guests. Each has 64 awake periods over 400 MiB.
`go test -v -run SimplerRules ./internal/storage/checkpoint/workset` prints the table.

| pattern | the last awake period | the union of the last four | ours |
|---|---|---|---|
| 16 MiB that never change, and 4 MiB new | 1.20, 19% | 1.75, 19% | 1.03, 20% |
| 16 MiB that never change and 4 MiB new, with a sweep and a short awake period in every eight | 4.55, 29% | 14.48, 9% | 1.17, 21% |
| two kinds of request, at random | 1.27, 27% | 1.48, 3% | 1.35, 18% |
| a window that drifts by a tenth | 1.10, 10% | 1.39, 10% | 1.34, 10% |
| 20 MiB at random in 64 MiB | 1.73, 73% | 2.91, 30% | 1.92, 66% |

Ours is the only one that stays under 2 throughout. The union misses far less when requests are
of a few kinds. Where bandwidth is plentiful, the 1.125 is the number to raise. (The table was taken at 1.25. A real
Python guest then fetched 48 MiB for a request that touches 27, too near the 50 MiB that we allow, so we lowered it.)

## Wrong guesses
- Our first rule always fetched the last awake period's new pages. In the benchmark's pattern they never return. Testing for
  that, with a stricter rule for what is laid out together, took a wake from 221 requests and 30.6 MiB to 100 and 22.9 MiB.
- Ranking by frequency alone lost to "the last awake period" on the drifting window (19% missed), since old pages crowded
  out new ones. While new pages do return, the last awake period now outranks all the others.
- When a guest first filled 25 MiB, we took that for its usual size, and real awake periods then counted as short beside it. Over 30 cycles
  that guest fetched 3.3 times what it touched. A lone awake period that covers most of the space no longer sets the usual size.

A guest that fills over 16 MiB at boot, in no known order, gets no prefetch of memory at its first wake.
