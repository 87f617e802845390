# Who goes first on the link to the store

## The problem

On real machines with 75 MB/s links, a wake on a machine that lacked its bytes took 1.9 s, with its faults
queued behind the prefetch. A wake opens up to 48 reads of 1 MiB, and TCP shares the link among all of
them. So ten wakes all finish last, and a bystander's fault waits with them.

## What we considered

- **A token bucket** needs to be told the bandwidth, and is wrong whenever the link is shared. Not built.
- **A fixed bound on bytes in flight.** 2 MiB is 28 ms of a 75 MB/s link, but holds a fast link with a 3 ms round trip to 700 MB/s.
- **A bound of what the link carried in the last 25 ms and one round trip,** and 2 MiB at least. Chosen: `internal/priority`.
  While reads come back sooner than that, the bound grows with each round; when they queue, it shrinks.

Faults never wait. Wakes go oldest first, since finishing one is worth more than advancing ten. Uploads go the other
way, so they are held, to 8 MiB, only while a wake is. Every class may always have one request in flight.

## Figures

`BenchmarkStorm` in `internal/store/replica`: ten wakes of 24 MiB at once, from three real store servers behind one
link of 75 MB/s, while a bystander faults. The range of three runs, on a very busy machine, in ms:

| | fault p50 | worst fault | first wake | middle wake | last wake | hedges | bytes carried / wanted |
|---|---|---|---|---|---|---|---|
| unordered | 430–1,324 | 1,423–3,143 | 3,570–5,930 | 3,607–7,682 | 3,638–7,694 | 9–37 | 1.06–2.29 |
| ordered | 21–25 | 73–90 | 383–438 | 2,057–2,106 | 3,386–3,398 | 1–2 | 1.004 |

The link alone needs 3,355 ms. On a modelled link that is not full (the package's tests), one wake takes:

| link | unordered | ordered |
|---|---|---|
| 3 GB/s, 0.2 ms | 8.6 | 8.6 |
| 1 GB/s, 3 ms | 28 | 31 |
| 1 GB/s, 40 ms | 130 | 212 |

The last row is why a bucket is not ordered. Nor is a folder, which has no link.

## Wrong guesses

- **That the cap of 8 hedges bounded the extra load.** Unordered, the link carried up to 2.3 times what was wanted, with only 9 hedges.
  Our reading is that pings queued with the rest, so healthy servers seemed silent, and reads go round a silent server without limit.
  Not going round when all are silent did not cure it (1.06 to 2.10 in five runs), and was taken out. Keeping the queue short did.
  A link that other traffic fills could still bring it on.
- **Allowing two round trips.** The fastest read stands in for the round trip, and if all were large it includes their own time
  on the link. The modelled fault took 70 ms; with one it takes 42.
- **That a class is fixed.** Actors share their template's frames, so a fault can find its frame claimed by another's prefetch that
  is still queued. The fault then promotes that read.

## Left undone

A fault on a page that the guest's own prefetch has listed still waits for that page's turn.
[Admission](admission.md) tells how the 2 MiB came to sink on a very slow link.
