# Keeping a guest's output

A guest's stdout was thrown away. People look at it when an actor is asleep, has moved, or has just crashed, and those
are the three times when no node has the guest. It also holds their secrets, and it is output, so promise 3 covers it.

## Where to keep it

Only the last was built. The others were weighed on paper.

| | for | against |
|---|---|---|
| a file on each node | simple, and has everything | scattered over every node that ran the actor, lost with a disk, and hard to delete with the actor |
| a file in the guest | saved and encrypted for free | reading it means a wake, or parsing a hostile ext4 on the host. A rollback takes the last words |
| packs of its own | any length | a second kind of pack for the collector, repair, forks and restore, and one more put in each save |
| the registry | no store read | a write for each line or each save, and 2,000,000 tails in etcd |
| in front of the kernel's state | ten lines of code | every wake reads all of it, and every save writes all of it |
| **a ring in the checkpoint, and last words in the registry** | encrypted, copied, fenced and deleted by what exists | bounded, and a node's crash loses the end |

The ring lies in the kernel's space, past any state, so the format's version did not change. Its end is marked by a page
that is absent, which the manifest shows, so nothing is read at a wake in order to append later. The save reads that one page.

Counted by `TestAWakeReadsNoOutput`, for a tiny checkpoint and text that compresses:

| | a wake's reads | its bytes | a save's reads | bytes stored |
|---|---|---|---|---|
| no output | 3 | 3,323 | 0 | 290 |
| a full ring, and one more line | 3 | 3,405 | 2 | 861 |

A crashed guest commits no checkpoint, but its node does make one transaction, *abandon*, which holds only if the incarnation was still the
actor's. So 8 KiB ride on it, encrypted, under a key of their own: the record is rewritten by every request.
If every one of 2,000,000 actors crashed with so much to say, that would fill the registry's 16 GiB. So they share 65,536 slots by hash, which is 512 MiB at most.

## Joining three sources

A first plan numbered the bytes from the actor's birth. But a wake would have to read where the count stood, and after a rollback
a follower would meet the same numbers with other bytes. A position is now the fence and an offset. None is used twice, so merging is a sort.
The reader asks the holder first and the record afterwards, because output only moves in that direction.

## What we got wrong

- A cut could miss a line that the guest had written and the node had not yet read from the pipe. We saw that on paper. Cuts, crashes and readers now empty the pipe first.
- A save of a flood kept its last 256 KiB, and the ring is a little larger. So a few older pages survived, with an unmarked gap after them. A random test found it at its 18th stay.
- A warm template would have carried its boot's output, for every clone's first save to clear.
