# Keeping a guest's output

2027-01-04. Status: in use.

A guest's output was thrown away, and people want it most when no node has the guest.
Now its latest output is kept in a ring inside the checkpoint, and the last 8 KiB before a guest's crash go to the registry, encrypted.
A wake makes no more reads for it. The output is bounded, and a node's crash loses its end.

    go test -v ./internal/storage/checkpoint -run 'TestAWakeReadsNoOutput|TestTheRingKeepsTheLatestOutput'

## The problem

A guest's stdout was thrown away. People look at it when an actor is asleep, has moved, or has just crashed, and those
are the three times when no node has the guest. The output also holds the user's secrets. And promise 3 covers it: nothing from a fenced incarnation may get out.

## Where to keep it

We built only the last option, and weighed the others on paper.

| option | for | against |
|---|---|---|
| a file on each node | It is simple, and has everything | It is scattered over every node that ran the actor, lost with a disk, and hard to delete with the actor |
| a file in the guest | It is saved and encrypted with no new code | Reading it means a wake, or parsing a hostile ext4 on the host. A rollback loses the output from just before the crash |
| packs of its own | It can have any length | It is a second kind of pack for the collector, repair, forks and recovery, and one more put in each save |
| the registry | Reading it needs no store | It costs a write for each line or each save, and puts 2,000,000 tails in etcd |
| in the checkpoint, in front of the kernel's state | It takes ten lines of code | Every wake reads all of it, and every save writes all of it |
| **a ring in the checkpoint, and the output before a crash in the registry** | Existing code encrypts, copies, fences and deletes it | It is bounded, and a node's crash loses the end |

The ring lies in the part of the checkpoint that holds the kernel's state, beyond any such state, so the format's version did not change. Its end is marked by a page
that is absent, which the manifest shows, so nothing is read at a wake in order to append later. The save reads that one page.

`TestAWakeReadsNoOutput` counted these, for a tiny checkpoint and text that compresses:

| | a wake's reads | a wake's bytes | a save's reads | bytes stored |
|---|---|---|---|---|
| no output | 3 | 3,323 | 0 | 290 |
| a full ring, and one more line | 3 | 3,405 | 2 | 861 |

A crashed guest commits no checkpoint, but its node does make one transaction, *abandon*, which holds only if the incarnation was still the
actor's. So that transaction also stores the last 8 KiB of output, encrypted. They have a registry key of their own, because every request rewrites the record.
If every one of 2,000,000 actors crashed with so much output, that would fill the registry's 16 GiB. So the actors share 65,536 slots by hash, which is 512 MiB at most.

## Joining three sources

A reader joins output from the running guest, from the checkpoint and from the registry.
Our first plan numbered the bytes from the actor's creation. But a wake would have to read where the count stood, and after a rollback
a client that follows the output would meet the same numbers with other bytes. A position is now the fence and an offset. No position is used twice, so merging is a sort.
The reader asks the actor's node first and the record afterwards, because output only moves in that direction.

## What we got wrong

- A checkpoint could miss a line that the guest had written and the node had not yet read from the pipe. We saw that on paper. Checkpoints, crashes and readers now empty the pipe first.
- A save of a flood kept its last 256 KiB, and the ring is a little larger. So a few older pages survived, with an unmarked gap after them. A random test found it at its 18th wake.
- A warm template would have carried its boot's output, for every clone's first save to clear.
