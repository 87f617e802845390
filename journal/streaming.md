# Loading memory from packs in bulk

2027-01-05. Status: replaced by [sweeps](sweeps.md).

Loading a guest's memory in bulk (a *stream*) stayed near 0.8 GB/s. One goroutine decoded all that one read of the store brought, so a batch kept only four processors busy.
It now runs 2.5 times as fast on the same busy machine. Its CPU time fell only a little, from 3.2 to 3.1 ms for each MiB.
Half of that is zstd. We kept it, because a faster codec stores and sends 1.7 times the bytes.

    journal/codec/heaps.sh ROOTFS_DIR                    # writes node-heap
    go run ./journal/streaming -every 8 node-heap

## The problem
In [our early experiments](early-experiments.md), loading from packs cost 6 ms of CPU time for each MiB (zstd 2.5, `UFFDIO_COPY` 1.2), and
streaming stayed near 0.8 GB/s for a reason that we did not find. A language server needs 200 MiB at a wake, and a *fill*, which brings an actor into RAM before its request, needs all of memory.

## What we found
`streaming/main.go` stores 400 MiB of a Node.js heap, rewrites one page in eight, and has a real pager load it all.
The machine had a load of 60 on 32 cores, so the rates vary threefold from run to run. The CPU times are steady.
Each row is ten loads, made in turn with the other rows.

| design | GB/s, median (best) | CPU, ms for each MiB |
|---|---|---|
| before: one batch of 16 MiB at a time | 0.68 (0.86) | 3.2 |
| three batches in flight | 1.07 (1.80) | 3.4 |
| three batches in flight, buffers that are used again, the decoder's fast path, and no copy of a frame's pages | 0.82 (1.65) | 2.9 |
| three batches, those three savings, and a goroutine for each 16 frames (in use) | 1.67 (2.44) | 3.1 |

1. **A request was decoded by one goroutine.** A request to the store holds up to 4 MiB of pages, so a batch of 16 MiB had four, and then waited
   for the slowest. Four processors at 3.2 ms for each MiB give 1.3 GB/s, less that wait. Data that does not compress was not affected, since its requests
   are at most 1 MiB. Smaller requests would also have helped, but each costs a store server some work. So the frames of one request are now split
   among goroutines after they have arrived.
2. **The zstd decoder was on its slow path.** It copies in whole blocks only if it may write 32 bytes past the end of its output, and we
   gave it 16, which an older version had asked for. Its main loop took 2.3 s of a profile before, and 1.6 s after.
3. **Each frame had a new buffer,** which Go cleared (6% of the profile), and its pages were then copied to make a run (2%).
   A frame that nobody will keep now stays encoded until its reader decodes it, into a buffer of four frames.

The second and third saved a seventh of the CPU time, and running on more processors cost most of that again.
Since a stream can now use every processor, it is limited to decoding on half of them, and a background fill on a quarter. Faults are not limited.

What is left, as shares of a profile: zstd 45%, system calls 25% (mostly `UFFDIO_COPY`, which allocates, charges and copies each page), the pages' digests 10%, and AES 3%.

## What we did not take
- **A faster codec.** [Our table](codec.md) gives lz4 3.4 times zstd's speed on this heap, and s2 twice. That would save a quarter to a third of a load's CPU time.
  But both store 1.7 times the bytes, three times over, for every actor that sleeps, and a slow link takes 1.7 times as long.
  The actors that wake often now come from an image in s2, so packs are for those whose size matters most.
- **A faster digest.** `maphash.Comparable` on a whole page takes 0.44 µs where `maphash.Bytes` takes 0.98, which is 5% of a load.
  It mixes each block less, and a collision would lose a write.

## Wrong guesses
- We suspected a lock in the kernel's `UFFDIO_COPY`, and then Go's garbage collector. Neither is more than a few percent of a profile.

## Not measured
We have no figure from a quiet machine, so the rate at which the next limit lies is not known.
