# What to prefetch

**The problem.** In our early experiments, at a 3 ms round trip, a guest that read 20 MiB woke in 674 ms when nine
tenths of it was prefetched and in 1,578 ms when none was. Even a tiny guest took 441 ms at 0.8 ms before anything had
been learnt. So we must learn from one stay. But we may fetch only twice what is touched, and a guest's
first stay, or a backup, touches everything.

## The rule
Each page has a byte, with a bit for each of the last eight stays. A stay counts once, however often it is saved.

- Pages are ranked by how many stays touched them, and how lately. A wake fetches the best, up to 1.125 times the
  median stay or the last one, whichever is larger.
- A page that only the last stay touched is fetched if such pages came back last time (one in five will do), if
  there are suddenly twice as many, or if there have been under three stays.
- A **sweep** is a stay that touches most of the space and twice the usual, or four times the usual and over 64 MiB.
  For a first stay it is most of the space and over 16 MiB, or over 128 MiB. Only its beginning is remembered.
- A **short** stay, under a quarter of the usual, joins the stay before, and ages nothing.
- The third sweep or short stay in a row is believed.

The history is in the manifest, so it costs no round trip, and a warm template's clones start with the template's.

## Against simpler rules
Bytes fetched over bytes touched, and the share of touched pages left to faults. These are made-up patterns over
400 MiB, 64 stays each, not traces of real guests: `go test -v -run SimplerRules ./internal/checkpoint/workset`.

| pattern | the last stay | the union of the last four | ours |
|---|---|---|---|
| the same 16 MiB, and 4 MiB new | 1.20, 19% | 1.75, 19% | 1.03, 20% |
| the same, with a sweep and a short stay in every eight | 4.55, 29% | 14.48, 9% | 1.17, 21% |
| two kinds of request, at random | 1.27, 27% | 1.48, 3% | 1.35, 18% |
| a window that drifts by a tenth | 1.10, 10% | 1.39, 10% | 1.34, 10% |
| 20 MiB at random in 64 | 1.73, 73% | 2.91, 30% | 1.92, 66% |

Ours is the only one that stays under 2 throughout. The union misses far less when requests are
of a few kinds. Where bandwidth is plentiful, the 1.125 is the number to raise. (The table was taken at 1.25. A real
Python guest then fetched 48 MiB for a request that touches 27, too near the 50 that we allow, so we lowered it.)

## Wrong guesses
- My first rule always fetched the last stay's new pages. In the benchmark's pattern they never return. Testing for
  that, with a stricter rule for what is laid out together, took a wake from 221 requests and 30.6 MiB to 100 and 22.9.
- Ranking by frequency alone lost to "the last stay" on the drifting window (19% missed), since old pages crowded
  out new ones. While new pages do return, the last stay now outranks all the others.
- A first fill of 25 MiB was believed, and real stays then counted as short beside it. Over 30 cycles that guest
  fetched 3.3 times what it touched. A lone stay that covers most of the space is no longer a yardstick.

A guest that fills over 16 MiB at boot, in no known order, gets no prefetch of memory at its first wake.
