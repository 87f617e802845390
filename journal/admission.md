# Admitting wakes by bytes

## The problem

`torpor bench storm --store-rate N` caps what the store sends. Under it the cluster collapsed: goodput was 25 to 42% of what
the cap allowed, and four requests in ten were never served, bystanders' too. A cold wake held its worker for the 12 to 14 s that it
waited for its bytes. [Ordering the link](priorities.md) had not been enough.

## The designs

- **Restore the guest frozen, and give it a worker once its memory has come.** No byte is copied twice. But the actor holds a
  lease and RAM while it waits, a freeze waits for any fault in progress, and a stay with no request teaches its working set
  nonsense. Not built.
- **Fetch the working set into the node's cache first,** with no worker, lease or RAM. It cannot break a promise, and it survives
  a refusal: the repeat finds the bytes there. On a quick link it would only make the wake serial, so it is used while the link is slow. **Chosen.**

The link is *slow* when a wake's prefetch has lately taken over 500 ms. Nobody configures a bandwidth. An actor whose packs are on
the node's own machine is never held back, and reads of those no longer queue with the network's.

## What it took

Fetching first, alone, made things worse. Each row adds to the one above, and is one run. Other changes were meanwhile shrinking what
a cold wake fetches, from 19 MiB to 7, so the caps differ. Most were taken on a busy machine.

| step | nodes × workers, cap in MB/s | goodput | link busy | what the run showed next |
|---|---|---|---|---|
| before | 4 × 1, 10 | 25%, 42% | 77%, 86% | |
| fetch before the worker | 4 × 1, 10 | 7%, 9% | 98%, 96% | The link was now always full, so each *fault* took about half a second, on a worker |
| prefetch in small parts | 4 × 1, 10 | 18%, 42% | 88%, 94% | The scrubber took a seventh of the link, and its 4 MiB reads overflowed the queue: 365 drops a second |
| the scrubber gives way | 4 × 1, 10 | 37% | 84% | Working sets were fetched for actors that then found no worker, and slowed those that had one |
| fetch only what can soon run | 3 × 4, 12 | 42% | 76% | Two wakes that fetched as they ran kept all others off the link |
| count those apart | 3 × 3, 9 | 52% | 73% | Bystanders' p50 was 94 ms. Prefetch was starved by faults |
| more room for prefetch | 3 × 3, 9 | 49% | 81% | Bystanders' p50 was 5,722: fetched actors took every worker, to fault on it |
| they get half of the workers | 3 × 3, 9 | 42% | 83% | Bystanders' p50 was 77. One server was idle, since nodes prefer their own machine's |
| read from the idlest copy | 3 × 3, 9 | 71% | 93% | In its steady middle, 99% busy, with 1.1 wakes a second of the 1.3 allowed |

The figures for the final code are in [baseline](baseline.md).

So, while the link is slow:
1. A node fetches for two cold actors at a time, or one for every four workers, oldest first. It fetches none that would then wait for a worker.
2. Actors that have yet to answer after a fetch get at most half of the workers.
3. A node takes in a cold actor only as its first choice, unless it is idle and the request has waited as long as a fetch takes.
   So a warm actor stays where its bytes are, and a repeat finds what the refused request fetched.
4. Prefetch is read in parts as small as 32 KiB, each from the idlest copy, so that the queue at a server stays near 25 ms.
5. A cold request that cannot get its bytes by its deadline is refused at once.

## Why it is not 90%

TLS, HTTP and TCP take an eighth of the link, so 88% is the most that the benchmark's measure can show. The start of a storm
loses more: a node learns that the link is slow only from a slow wake. And half of a small actor's bytes are still faults, about 70 in a
row at 75 ms each. So a wake has its worker for 5 s, which costs bystanders too: their p50 is untouched, but their p99 is seconds.

## Wrong guesses

- **That admission was the whole cure.** It was the first of nine steps, and the only one that we had foreseen.
- **That faults go first because we never hold them back.** They still share the server's queue with all that every node has sent for.
- **That the storm's actors were ordinary.** They had slept only once, straight after they were filled, so nothing was known of what a request
  touches. The benchmark now gives them one ordinary stay, from the eighth row on, and `--first-wakes` brings the old kind back. It changed little.

## Overload with no cap

Under `thrash` on several nodes, waiting requests go round the nodes, and by their age jump each queue, to wake where they have no cache.
Now one that has found every node busy stays at its first choice for as long as that queue moves. In the simulator, on 4 nodes of 4 workers, that
cut the p99 of the wakes that moved from 22 s to 0.6. **On real machines the gain is within the noise.** Goodput at twice the capacity, over its peak,
on 4 nodes of one worker sharing a VM of 8 cores, in turn: 85, 81 and 78% before, and 86, 79 and 88% after. What lowers it there is
the work of saving: by the last step, the store had filled the disk and pushed out the caches.
