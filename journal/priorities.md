# Who goes first on the link to the store

2027-01-04. Status: in use.

On a slow link to the store, page faults queued behind prefetches, and ten wakes at once all finished last.
A node now bounds its bytes in flight by what the link has just carried. Faults go first, and then the oldest wake.
In a storm of wakes, a fault's median fell from between 430 and 1,324 ms to between 21 and 25 ms, and the link stayed full.

    go test ./internal/storage/store/replica -run '^$' -bench Storm
    go test ./internal/policy/iopriority

## The problem

On real machines with 75 MB/s links, a wake on a machine that lacked its bytes took 1.9 s, with its faults
queued behind the prefetch. A wake opens up to 48 reads of 1 MiB, and TCP shares the link among all of
them. So each of ten wakes takes as long as all ten together, and a fault of another actor (a *bystander*) waits with them.

## What we considered

- **A token bucket** needs to be told the bandwidth, and is wrong whenever the link is shared. Not built.
- **A fixed bound on bytes in flight.** 2 MiB is 28 ms of a 75 MB/s link, but holds a fast link with a 3 ms round trip to 700 MB/s.
- **A bound of what the link carried in the last 25 ms and one round trip,** and 2 MiB at least. Chosen: `internal/policy/iopriority`.
  While reads come back sooner than that, the bound grows with each round trip. When reads queue, it shrinks.

Faults never wait. Wakes go oldest first, since finishing one is worth more than advancing ten. Uploads use the link in the other direction,
so they are limited, to 8 MiB in flight, only while a wake is waiting. Every class of transfer may always have one request in flight.

## Figures

`BenchmarkStorm` in `internal/storage/store/replica` runs ten wakes of 24 MiB at once, from three real store servers behind one
link of 75 MB/s, while a bystander faults. Each cell is the range of three runs on a very busy machine, and times are in ms.
A *hedge* is a second copy of a slow read, sent to another server.

| transfers | fault p50 | worst fault | first wake | middle wake | last wake | hedges | bytes carried / wanted |
|---|---|---|---|---|---|---|---|
| unordered | 430–1,324 | 1,423–3,143 | 3,570–5,930 | 3,607–7,682 | 3,638–7,694 | 9–37 | 1.06–2.29 |
| ordered | 21–25 | 73–90 | 383–438 | 2,057–2,106 | 3,386–3,398 | 1–2 | 1.004 |

The link alone needs 3,355 ms. On a modelled link that is not full (the package's tests), one wake takes these times, in ms:

| link | unordered | ordered |
|---|---|---|
| 3 GB/s, 0.2 ms | 8.6 | 8.6 |
| 1 GB/s, 3 ms | 28 | 31 |
| 1 GB/s, 40 ms | 130 | 212 |

Ordering slows a wake on a fast link with a long round trip, so transfers to an S3 bucket are not ordered. Nor are those to a folder, which
has no link.

## Wrong guesses

- **That the cap of 8 hedges bounded the extra load.** Unordered, the link carried up to 2.3 times what was wanted, with only 9 hedges. We
  think that pings queued with the rest, so healthy servers seemed silent, and there is no limit on reads that are sent again to avoid a
  silent server. We tried not sending them again when all servers are silent. That did not cure it (1.06 to 2.10 times in five runs), and we
  took it out. Keeping the queue short did cure it. A link that other traffic fills could still bring it on.
- **That the bound should allow for two round trips.** We use the fastest read as the round trip, and if all reads were large, that includes
  their own time on the link. The modelled fault took 70 ms with two round trips, and takes 42 ms with one.
- **That a read's priority never changes.** Actors share their template's frames, so a fault can find its frame claimed by another actor's
  prefetch that is still queued. The fault then promotes that read.

## Left undone

A fault on a page that the guest's own prefetch has listed still waits for that page's turn.
[Admission](admission.md) tells why the least bound, 2 MiB, is now lowered on a very slow link.
