# Encrypting packs

An actor's memory holds its user's keys, and lies on three store servers and in nodes' caches. Whoever has one of
those disks should learn nothing, and whoever can write to one should not be able to change what a guest reads.
The second matters more than it seems: a disk image is mounted by the host's kernel.

The catch is that a wake reads 6,000 pieces of 4 KiB from all over hundreds of packs.

## What is sealed

| option | |
|---|---|
| the store's own encryption, or the disk's | Not authenticated end to end, no key for each actor, and the store's servers would see everything. |
| a whole pack | A fault on one page would read 4 MiB, not 4 KiB. |
| **each frame, with AES-256-GCM** | The tag takes the place of the checksum that each frame had. A page grows from 4,105 bytes to 4,113. |

The first format had left room for this, and the plan held, but for one thing. It said that a pack's name, salt and offset would be the nonce.
That is 24 bytes after the owner, and GCM has 12. So fence and salt go into a key for each save, and number and offset into the nonce.
We expected to need a cache of ciphers. Making one takes 2.6 µs, and a wake makes about 330 requests, so there is none.

**Decrypting is the check.** We thought of keeping the checksum for choosing a good copy, and decrypting afterwards. But then one
hostile server, whose forgery has a good checksum, would end the incarnation. Now it is passed over like any bad copy.
Frames are decrypted in place, because a second buffer of 44 MiB for each wake would feed the collector.
The disk cache needs the sealed bytes, so they are copied first, but only when they came from another machine.

## Where keys come from

| option | |
|---|---|
| a random key for each actor, wrapped, in its record | Deleting the record would make its packs unreadable at once. But it adds 60 bytes to a record that each request rewrites, a fork needs its ancestors' keys to outlive them, and an actor made since the last backup could not be [found in the store](member-rejoin.md) after the registry is lost. |
| **derived from the join secret and the owner's uid** | Nothing to store, fetch or lose. A fork or a clone reads another's packs with no more ado. |

Only the second was built. Its price was that the join secret was the key to all data, and could not be changed. Since then the owners' keys come from
[a random data key](data-key.md), which the secret only wraps. Lose the secret and the data is still gone, and a store server's machine, which has it for TLS,
could still derive every key. Deletion is by the collector, not by forgetting a key.

## Old packs

Our first version of this change dropped format 1, because reading it lets a forger offer a plain manifest in place of a sealed one:
XXH3 is no defence against someone who wants a collision. The test that reads a stored checkpoint of format 1 reminded us that actors sleep
through upgrades. So the root in the registry now says which format its manifest has, and a sealed manifest says which of its packs are old.
The store gets no say.

## The cost

One AMD core, on a busy machine, `go test ./internal/checkpoint/pack -bench Page`: it seals 3.8 GB/s and opens 4.3.
So a wake that fetches 44 MiB spends 11 ms of CPU on it, of about 650, and the save of 6 MiB 2 ms.

`torpor bench full --tiers store --wakes 90 --actors 3`, alternately, on a machine of 32 cores that ran nothing else:

| | before | encrypted |
|---|---|---|
| p50, ms | 252, 219, 250 | 263, 255, 230 |
| p99 | 361, 254, 296 | 541, 292, 272 |
| pause p50 | 67, 60, 66 | 77, 70, 63 |
| CPU for each cycle, ms | 685, 601, 678 | 769, 699, 633 |
| the store at the end, MiB | 5,011 | 5,020 |

The medians are 2% higher for the p50, 3% for CPU and 1% lower for the p99, all well inside the spread. The store grows by 0.2%.
In the first pair the machine's processors waited for their host, 6 s before and 15 s after, against about 1 s in the others.

## What it does not hide

How many bytes each actor has, when it saves, which frames a wake reads, and how well each frame compresses.
Repair checks a copy by its checksum, which needs no key, so it does not notice a forgery. A reader does, and goes to another copy.

## A review

An outsider read every caller of a store's `check`, since a failed open spoils its buffer. Each gives it fresh bytes, once, and the disk cache gets only the sealed copy.
No nonce is used twice, and we found no way for a store to pass a plain frame for a sealed one.

We also upgraded real clusters of one node and of three, from the last build of format 1, with its sandbox kept as [the guide](../docs/deploy.md#upgrading) says. Four actors of a cold and a warm template
woke with their memory and files, an old id was replayed, and two actors that had never run started. A fork and snapshots of old checkpoints outlived their sources and the warm template, and a restart with no caches.
