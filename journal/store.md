# Three copies, with no master

2027-01-04. Status: in use.

The store must keep three synced copies of each pack, and a frozen server must stall neither a save nor a wake.
We use SeaweedFS's volume servers without their shared masters. A hash of a pack's name says where it is, and our client writes each copy itself.
A frozen server delays the first put by 357 ms and the first read by 28 ms. In return we had to write [repair](repair.md) ourselves.

    go test ./internal/storage/store/replica -run '^$' -bench 'Packs|Frozen|Overload'

## The problem

A checkpoint is complete when three servers have synced it, and a wake reads it back in 64 KiB pieces, one fault after another. A frozen
server must stall neither. [Our early experiments](early-experiments.md) compared four stores, with 3 copies of 4 MiB packs on 4 servers:

| | bare Go server | SeaweedFS volumes | SeaweedFS S3 | Ceph 16 |
|---|---|---|---|---|
| put p50/p99, ms | 7.6/20 | 32/75 | 54/66 | 17/23 |
| put CPU, s/GB | 2.6 | 12.4 | 26 | 5.4 |
| 64 KiB get p50, ms | 0.23 | 0.31 | 1.3 | 0.58 |
| a frozen server stalls | | puts 15 s; 0.3 s with our client | | puts and gets 24 s; 7 s tuned |

Ceph lost because a frozen server stalled it. The bare server is fastest, and would be a storage engine of our own to keep right. We took
SeaweedFS's volume servers. But when we used SeaweedFS as it is intended, a dead master stalled puts for 16 to 30 s, a frozen server stayed
listed for 78 s, nothing was synced unless asked, and nothing repaired itself.

## Who knows where a pack is

1. **SeaweedFS's masters.** They choose the servers, so we could not keep an actor's packs together, and each pack's file id
   would have to be stored in the index that names it. Not built.
2. **Shared masters, bypassed:** the client caches their volume list and writes each copy itself. The early experiment did
   this. Freezing all masters then had no effect, which suggested that they were not needed.
3. **Nobody.** Chosen. A hash of the pack's owner, which is its actor, orders the servers. A hash of the pack's name gives the volume and
   the key.

Each server still has a master, of one member, inside its process. The volume server will not start without one, and
it turned out to be the only safe way to vacuum ([repair.md](repair.md)).

SeaweedFS calls a stored object a *needle*, and keeps needles in large files called *volumes*.
We first meant to hash the owner directly. But a volume's index holds only 64-bit keys, so repair would have had to
ask each needle for its name just to learn where it belongs. So owners are hashed to 65,536 groups, and a key begins with
its group. That costs no bits: packs of different groups cannot collide. With 700 million packs and 2,000 puts a second, two names
will share the 71 bits of volume and key about once in 50 years. That is too often for a silent overwrite, so the needle's
32-bit cookie comes from the name too, and the server refuses the second put.

We also meant to make volumes on demand. Making all 128 before the server starts costs 1.1 MiB, and takes a call and a race out of a put.

At first we did not spread a template over more than three servers, since each node reads one only once. [Now we do](store-at-size.md).

## How big a needle

SeaweedFS reads and checks a whole needle on the first ranged read of it, and remembers that until the next vacuum. We ran `BenchmarkPacks`
over TLS, from the page cache, on a 32-core machine at a load of 150. Each cell is the p50 in ms, and in brackets the CPU time of all
processes in ms:

| needle | put, 3 copies | first 64 KiB | next 64 KiB | whole |
|---|---|---|---|---|
| 256 KiB | 2.5 (6.9) | 0.8 (1.6) | 0.6 (1.3) | 1.1 (2.3) |
| 1 MiB | 5.5 (15) | 1.2 (2.0) | 0.6 (1.5) | 2.1 (5.3) |
| 4 MiB | 47 (63) | 2.7 (3.4) | 0.7 (1.0) | 11 (13) |

Times of puts moved by a factor of three from run to run, with the neighbours' use of the disk. Cutting a pack into 1 MiB
needles would save 1.5 ms on a first touch, but a wake that reads across a pack would pay that touch four times.
It would also make a pack something that can be half there. So one pack is one needle. We have not measured a cold disk,
where the first touch costs a 4 MiB read; that is the case that could change our mind.

`GOGC=400` in the server cut a 4 MiB put's CPU time from between 74 and 90 ms to between 57 and 63 ms. A server then held 130 to 450 MB
after a burst. Limiting `GOMAXPROCS` to 8 did not help. We chose mutual TLS over SeaweedFS's tokens without measuring it alone: tokens would
have left actors' memory unencrypted on the network. ([Packs are now encrypted](encryption.md) too.)

## Frozen, or only slow?

The early client changed servers after 300 ms. On a loaded disk that is a normal put, and moving on adds load just when there is too much.
So time alone decides nothing. A server that owes an answer and has given none for 75 ms gets a ping, which touches no disk. The server
counts as silent if 300 ms pass with no answer to anything. The write to it is not cancelled, so a wrong guess costs only a spare copy.

| case | measured, at a load of 150 |
|---|---|
| first put that meets a frozen server | 357 ms; the next ones 13 ms |
| first read that meets a frozen server | 28 ms; the next ones 0.6 ms |
| 64 callers, 400 MiB/s of puts, no failure | 0 of 1,800 copies went to another server than intended; 1.9% of reads were hedged, which means sent to a second server too |

Our first version had the same flaw that we had set out to avoid, twice. It hedged any read after 300 ms at most, and any put
after 3 s, so a saturated link would have got two or three times the traffic. We saw that by reading, not in a test.
Now a node has at most 8 hedges in flight, and a put is slow only in comparison with the other copies of the same pack.

## What SeaweedFS needed from us

- **Two servers with the same ports on one machine call each other.** `weed server` joins its halves through sockets in `/tmp`
  that are named by port alone, and network namespaces share `/tmp`. In `TestSamePortsOnTwoAddresses`, the first server never
  vacuumed again. There is no flag for it. A private `/tmp` needs a mount namespace, which would pin other processes' mounts.
  Giving the address as `[::ffff:10.0.0.1]` makes its search for the socket fail, so that it uses TCP.
- **It does not recover from all that a disk can do.** With three stray bytes at the end of an index, the volume did not load.
  By its source, a wrong first byte stops the whole server, and a tail of zeros makes a volume read-only for good. So
  `torpor store` trims both files to their last matching needle before the server starts. That can drop a good needle whose
  row was lost, which SeaweedFS would have found again; repair restores it.
- **Damaged data looks like a dead server.** On a bad CRC the server hangs up. The client then asks over gRPC which it was.
- **It looks at free space once a minute,** and stays read-only until it looks again. So our client keeps a reserve of free space instead.
- **It takes 2 s to start,** of which 1.8 s are a sleep after losing a race with its own master. It stops in 40 ms. We left that alone.

The power-cut tests shut down a real ext4 without flushing its journal. Without `fsync=true`, or the folder's `Sync`, they fail.

For S3 we took minio-go over gocloud.dev/blob: we need five calls to one kind of service. We did not compare their speed.
