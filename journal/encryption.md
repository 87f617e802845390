# Encrypting packs

2027-01-04. Status: in use. Keys now come from [a random data key](data-key.md), and the code that read unencrypted packs is gone.

Whoever has a store server's disk should learn nothing from it, and should not be able to change what a guest reads.
So each frame of a pack is sealed (encrypted and authenticated) by itself, with AES-256-GCM, under a key that is derived for each owner and save.
That costs a wake about 11 ms of CPU time, of about 650, and the store grows by 0.2%.

    go test ./internal/storage/checkpoint/pack -bench Page
    go test ./test -run 'WhoeverHasTheDisksLearnsNothing|AForgedPackIsRefused'

## The problem

An actor's memory holds its user's keys, and lies on three store servers and in nodes' caches. Whoever has one of
those disks should learn nothing, and whoever can write to one should not be able to change what a guest reads.
The second aim matters more than it seems, because the host's kernel mounts the actor's disk image.

The difficulty is that a wake reads 6,000 pieces of 4 KiB from all over hundreds of packs.

## What is sealed

| option | |
|---|---|
| the store's own encryption, or the disk's | It is not authenticated from end to end, it has no key for each actor, and the store's servers would see everything. |
| a whole pack | A fault on one page would read 4 MiB, not 4 KiB. |
| **each frame, with AES-256-GCM** | The tag takes the place of the checksum that each frame had. A page grows from 4,105 bytes to 4,113. |

The first format had left room for encryption, and its plan held, except for the nonce. It said that a pack's name and salt and a frame's offset would be the nonce.
That is 24 bytes even without the owner, and GCM's nonce has 12. So the fence and the salt go into a key for each save, and the pack's number and the offset go into the nonce.
We expected to need a cache of ciphers. Making one takes 2.6 µs, and a wake makes about 330 requests, so there is none.

**Decrypting is the check.** We thought of keeping the checksum for choosing a good copy, and decrypting afterwards. But then one
hostile server, whose forgery has a good checksum, would end the incarnation. Now it is passed over like any bad copy.
Frames are decrypted in place, because a second buffer of 44 MiB for each wake would make work for Go's garbage collector.
The disk cache needs the sealed bytes, so they are copied first, but only when they came from another machine.

## Where keys come from

| option | |
|---|---|
| a random key for each actor, wrapped, in its record | Deleting the record would make its packs unreadable at once. But it adds 60 bytes to a record that each request rewrites, and a fork needs its ancestors' keys to outlive them. The registry was then restored from backups, and an actor made since the last backup could not have been [found in the store](member-rejoin.md). |
| **derived from the join secret and the owner's uid** | There is nothing to store, fetch or lose. A fork or a clone can read another owner's packs with no further step. |

Only the second was built. Its price was that the join secret was the key to all data, and could not be changed. Since then the owners' keys come from
[a random data key](data-key.md), which the secret only wraps. If the secret is lost, the data is still gone. A store server's machine has the secret for TLS,
so it could still derive every key. An actor's data is deleted by the collector, and not by forgetting a key.

## Old packs

This section is history. No format before version 3 was released, and Torpor no longer reads them.

Our first version of this change dropped format 1, which was not encrypted. Reading that format lets a forger offer a plain manifest in place of a sealed one, since
its XXH3 checksum is no defence against someone who wants a collision. But the test that read a stored checkpoint of format 1 reminded us that actors sleep
through upgrades. So we had the root in the registry say which format its manifest had, and a sealed manifest say which of its packs were old.
The store had no say in that.

## The cost

On one AMD core of a busy machine, `go test ./internal/storage/checkpoint/pack -bench Page` seals 3.8 GB/s and opens 4.3.
So a wake that fetches 44 MiB spends 11 ms of CPU time on decrypting, of about 650. A save of 6 MiB spends 2 ms on encrypting.

We ran `torpor bench full --tiers store --wakes 90 --actors 3` on the two versions alternately, on a machine of 32 cores that ran nothing else:

| | before | encrypted |
|---|---|---|
| wake p50, ms | 252, 219, 250 | 263, 255, 230 |
| wake p99, ms | 361, 254, 296 | 541, 292, 272 |
| pause p50, ms | 67, 60, 66 | 77, 70, 63 |
| CPU for each cycle, ms | 685, 601, 678 | 769, 699, 633 |
| the store at the end, MiB | 5,011 | 5,020 |

The medians are 2% higher for the p50, 3% for CPU and 1% lower for the p99, all well inside the spread. The store grows by 0.2%.
In the first pair of runs, the machine's processors waited for their host: 6 s in the run before, and 15 s in the encrypted run. In the other runs they waited about 1 s.

## What it does not hide

Encryption does not hide how many bytes each actor has, when it saves, which frames a wake reads, or how well each frame compresses.
Repair checks a copy by its checksum, which needs no key, so it does not notice a forgery. A reader does, and goes to another copy.

## A review

An outsider read every caller of a store's `check`, since a failed decryption spoils its buffer. Each caller gives it fresh bytes, once, and the disk cache gets only the sealed copy.
No nonce is used twice, and we found no way for a store to pass a plain frame for a sealed one.

We also upgraded real clusters of one node and of three, from the last build of format 1, with its sandbox kept as [the guide](../docs/deploy.md#upgrading) says. Four actors of a cold and a warm template
woke with their memory and files, an old id was replayed, and two actors that had never run started. A fork and snapshots of old checkpoints outlived their sources and the warm template, and a restart with no caches.
