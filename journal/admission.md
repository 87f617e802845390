# Admitting wakes by bytes

2027-01-04. Status: in use.

When the link to the store was full, cold wakes held their workers while they waited for bytes, and the cluster collapsed.
Now, while that link is slow, a node fetches an actor's working set before it gives the actor a worker, and it limits how many it fetches.
Goodput was 25 to 42% of what the link allows, and is now about 70%. That still misses the target of 90%.

    torpor bench storm --nodes 3 --workers 3 --per-worker 2 --rate 0.2 --scale 0.1 --store-rate 9 -- --node-memory 1GiB

## The problem

`torpor bench storm --store-rate N` caps what the store sends. Under that cap the cluster collapsed. Goodput, the rate of useful answers, was 25 to 42% of what
the cap allowed. Four requests in ten were never served, even among the *bystanders*, which are the ordinary actors that run beside the storm.
A cold wake held its worker for the 12 to 14 s that it waited for its bytes. [Giving transfers priorities](priorities.md) had not been enough.

## The designs

- **Restore the guest frozen, and give it a worker once its memory has come.** No byte is copied twice. But the actor holds a
  lease and RAM while it waits, and a freeze waits for any fault in progress. A wake with no request would also teach the working set the wrong pages. We did not build it.
- **Fetch the working set into the node's cache first,** with no worker, lease or RAM. This cannot break a promise, and the work survives
  a refusal, because the client's retry finds the bytes in the cache. On a quick link it would only make the wake serial, so it is used only while the link is slow. **We chose this.**

The link is *slow* when a wake's prefetch has lately taken over 500 ms. Nobody configures a bandwidth. An actor whose packs are on
the node's own machine is never held back, and reads of those packs no longer queue with reads from the network.

## What it took

Fetching first made things worse, until we made other changes too. Each row has all the changes above it, and each figure is one run. Other work was meanwhile shrinking what
a cold wake fetches, from 19 MiB to 7, so the caps differ. Most runs were on a busy machine.

| change | nodes × workers, cap in MB/s | goodput | link busy | the next problem that the run showed |
|---|---|---|---|---|
| before any change | 4 × 1, 10 | 25%, 42% | 77%, 86% | |
| fetch the working set before taking a worker | 4 × 1, 10 | 7%, 9% | 98%, 96% | The link was now always full, so each page fault took about half a second, on a worker |
| prefetch in small parts | 4 × 1, 10 | 18%, 42% | 88%, 94% | The scrubber took a seventh of the link, and its 4 MiB reads overflowed the link's queue, which dropped 365 packets a second |
| the scrubber gives way to wakes | 4 × 1, 10 | 37% | 84% | Working sets were fetched for actors that then found no worker, which slowed the actors that had one |
| fetch only for actors that can soon run | 3 × 4, 12 | 42% | 76% | Two wakes that fetched as they ran kept all others off the link |
| count the wakes that fetch as they run separately | 3 × 3, 9 | 52% | 73% | Bystanders' p50 was 94 ms. Faults starved the prefetch |
| give the prefetch more of the link | 3 × 3, 9 | 49% | 81% | Bystanders' p50 was 5,722 ms, because fetched actors took every worker, and then waited for faults |
| fetched actors get only half of the workers | 3 × 3, 9 | 42% | 83% | Bystanders' p50 was 77 ms. One store server was idle, since nodes prefer the server on their own machine |
| read from the least busy copy | 3 × 3, 9 | 71% | 93% | In the steady middle of the run, the link was 99% busy, with 1.1 wakes a second of the 1.3 that the cap allows |

The figures for the final code are in [baseline](baseline.md).

These are the rules while the link is slow:
1. A node fetches for two cold actors at a time, or for one for every four workers, oldest first. It fetches for no actor that would then wait for a worker.
2. Actors that have yet to answer after a fetch get at most half of the workers.
3. A node accepts a cold actor only if it is that actor's first choice, unless the node is idle and the request has waited as long as a fetch takes.
   So a warm actor stays where its bytes are, and a retry finds what the refused request fetched.
4. The prefetch is read in parts as small as 32 KiB, each from the least busy copy, so that the queue at a server stays near 25 ms.
5. A cold request that cannot get its bytes by its deadline is refused at once.

## Why it is not 90%

TLS, HTTP and TCP take an eighth of the link, so 88% is the most that the benchmark's measure can show. The start of a storm
loses more, because a node learns that the link is slow only from a slow wake. And half of a small actor's bytes still come by faults, about 70 in a
row at 75 ms each. So a wake has its worker for 5 s. That costs the bystanders too: their p50 is untouched, but their p99 is seconds.

## Wrong guesses

- **We thought that admission was the whole cure.** It was the first of nine steps, and the only one that we had foreseen.
- **We thought that faults go first because we never hold them back.** They still share the server's queue with all that every node has asked for.
- **We thought that the storm's actors were ordinary.** They had slept only once, straight after the benchmark had written their data, so nothing was known of what a request
  touches. From the eighth row of the table on, the benchmark gives them one ordinary wake first. `--first-wakes` brings the old kind back. This changed little.

## Overload with no cap

Under the workload `thrash` on several nodes, waiting requests went from node to node. They jumped each queue by their age, and woke their actors on nodes that had no cache of them.
Now a request that has found every node busy stays at its first choice, for as long as that queue moves. In the simulator, on 4 nodes of 4 workers, that
cut the p99 of the wakes that moved from 22 s to 0.6.

**On real machines the gain is within the noise.** We measured goodput at twice the capacity, as a share of its peak,
on 4 nodes of one worker that shared a VM of 8 cores. In alternating runs it was 85, 81 and 78% before, and 86, 79 and 88% after. On that machine,
the work of saving is what lowers goodput: by the last step, the store had filled the disk and pushed out the caches.
