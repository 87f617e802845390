# The cold tier

2027-01-08. Status: in use.

Nearly all actors sleep, and a sleeper took 5.3 bytes of disk for each live byte: half as many again were dead, and all had three copies.
So the nodes now write a long sleeper's live pages anew, in the store or in a bucket, without holding the actor.
A workspace then takes 3.02 or 1.00 times its live bytes. Its wake from the bucket takes 142 ms more than one from the store, but **2.2 times its floor, which is a miss.**

    make build workspace-rootfs && sudo journal/cold-tier/run.sh cold     # or: cooling

## Results

These are from one run of commit cb1f7e4f, on a quiet machine of 32 cores. The TypeScript workspace had had 20 edits. The bucket was SeaweedFS behind a proxy, with 30 ms for each call and 1,250 MB/s.

| the workspace's bytes, over its live compressed bytes | measured | target |
|---|---|---|
| on the servers, as it fell asleep (111 MB live) | 4.38 | |
| on the servers, compacted (109 MB live) | 3.02 | 3.3 |
| in the bucket | 0.997 | 1.05 |

Live bytes are those that the manifest counts, before the move to the bucket. A move joins each patch to its base and compresses again, so the last ratio can be below 1.

| an edit; the median of 7 | ms | reads | the pause after it, ms |
|---|---|---|---|
| warm (the median of 3) | 235 | | |
| the floor: that, two reads, and a working set of 32 MB | 321 | | |
| from the store servers | 552 | 723 | 629 |
| from the bucket | **694** | 141 | 732 |

The target is 1.5 times the floor, or 481 ms. A wake from the servers on the same machine already takes longer than that, for its restore and the decoding of its pages.
The bucket adds 142 ms, where its own floor is 86. Of that, 125 pass before the actor asks for a worker. To begin the restore during the second read might save 60 ms, which would still miss, and a slow bucket would then hold workers.
The pause brings all 109 MB back to three servers, for 100 ms more.

| `packed`, in one run of commit 0b7662ec; ms | p50 | p90 | p99 |
|---|---|---|---|
| by itself | 110 | 151 | 213 |
| the same arrivals, while 145 actors of 32 MiB moved | 134 | 176 | 231 |

That was `cooling --workers 3 --duration 75s --scale 0.25 --sleepers 150`, since the full size did not fit the disk. The p99 rose 1.08 times, against a target of 1.1.
But it rests on 357 requests in each phase, and **the median rose 1.22 times.** The bucket shared the machine and its disk. The moves ended before the phase did, and we ran no control for the order of the phases.

## Choices

We built the last row of each table, and weighed the others on paper.

| how to move an actor | drawback |
|---|---|
| take it as for a wake, and save it | A request would wait for the move, or need a way to end it. The epoch would rise, and a mover's death would cost the actor a lease's time |
| copy its packs as they are | The dead pages go too, and the working set stays scattered over hundreds of reads |
| **write new packs under the sleeper's own fence, and commit if the record is unchanged** | A wake wastes the move. An announcement in the registry is needed, so that such packs are collected |

We first meant to leave the fence as it was. But two moves would then give one fence two nonces. `Record.Lent` orders packs by name, so the collector could have taken a pinned pack for one that was never lent.

| how to find cold actors | drawback |
|---|---|
| an index by last use | Two more writes in each commit, 600 times a second, for something that is due in days |
| a timer for each sleeper | Those writes too, and timers are visible to clients |
| each node reads the records whose hash is its own | Records are keyed by names that users choose, so every node would read them all |
| **one cursor that all nodes advance** | An actor goes cold up to an eighth later, plus one pass |

Worked out: a pass over 2,000,000 records is 16,000 pages and as many writes of the cursor, at most once in 9 hours. That is 62 records a second for the whole cluster. We have not run a pass of that size.

| how to say where a pack is | drawback |
|---|---|
| a mark in the manifest's row | Pins and notes of garbage list only names. A name would have two places, and a dropped pack would not be dead for good |
| **a bit of the pack's number** | A pack needs a new name to come back, and so must be encrypted again |

| how to make an actor hot again | drawback |
|---|---|
| another move | It needs an actor that nobody holds, and closes its sandbox |
| compaction empties the cold packs | It compresses the whole actor again, within a save |
| **the next save gives each pack a successor with the same serial and offsets** | That save uploads the whole actor, so a pause or a durable request just after the wake waits for it |

## A bucket that fails

Four things would have let a bad bucket hurt other actors. Each has a test.

- A wake held its worker for 30 s while it waited for a manifest. A cold actor now asks for one only when it has its working set.
- A scan of the collector ends only when all its notes have. So a second collector takes the notes that need the bucket.
- Repair reads an actor's manifest to judge its pinned packs. It now waits 2 s for a cold one, and then asks for none for a minute.
- `NoSuchKey` ended a guest, as damage does. No failure of a cold read does so now. The price is that a guest waits for ever for a page that is truly lost, until it is rebooted.

## Wrong guesses

- We thought that nothing but readers of checkpoints opened a head. The catalog's writer does too, to see that its store is no old copy. A node that was killed just after a move's commit then refused to start. The test that kills a node at each step found it.
- We took a move's revision for a unique key of its note. A rebuild gives many keys one revision, and a later commit's note replaced it.
- We first read back only a pack's checksum, and left the rest to `Content-MD5`. A service may ignore that header, and the three copies are then freed. A move now reads everything back, which doubles its traffic with the bucket.
- We counted a node as busy while its link to the store was in use. A compaction's own uploads are such a use, so it crawled on an idle node.

## Left undone

- Pinned packs never change tier. That needs one step that rewrites every fork's head.
- Nothing stops a copy of a cluster's disks from deleting the original's cold packs, if it is given `--cold-store`. [Claims](cold-claims.md) have since mended that.
- The models in `test/model` do not have the move.
- A move compresses every page again, although it could keep the frames that are wholly live.
