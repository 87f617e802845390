# The bytes that one edit writes

2027-01-08. Status: in use.

One edit of a TypeScript workspace stored 17.5 MB, and wrote 80 MB to the store's disks. The target is a quarter of that.
Servers now punch holes in place of most vacuums, a page that changed little is stored as a patch, and compaction waits longer.
An edit now writes 35 to 42 MB, **which is about half, and a miss.** Two thirds of what is left is V8's young garbage, which is new at every edit.

    sudo bin/torpor bench edits --edits 40 --drop-every 5    # add --program OLD/bin/torpor for another build

Unless it says otherwise, each figure is from one run on eight cores of a busy machine. So trust bytes more than times. A MB is 10⁶ bytes.

## Where the bytes went

We dumped every page that 20 saves stored, and compared it with its last version ([classes.go](edit-bytes/classes.go.txt)). A word is 8 bytes, and a page has 512.

| pages of one save | MB | stored, MB | stored as an XOR with the last version, MB |
|---|---|---|---|
| memory, with up to 8 words changed | 15.9 | 2.52 | 0.08 |
| memory, with 9 to 128 words changed | 15.2 | 2.34 | 0.47 |
| memory, with 129 to 384 words changed | 2.2 | 0.37 | 0.46 |
| memory that was rewritten, or new | 59.8 | 7.52 | 21.70 |
| compaction's copies | 25.3 | 3.51 | |
| the sentry's state | 1.2 | 0.34 | 0.70 |
| files, ledger and answers | 0.4 | 0.01 | |

Three copies of that are 50 MB. Vacuums wrote the rest.

## What each change gains

| change | by itself | cost |
|---|---|---|
| **Holes** | A stored byte costs the disks 3.0 bytes, and not 4.6. | Two syncs for each volume that has had a deletion, every 5 s. A busy server's files are sparse. |
| **Patches** | In a replay of the dump, a save stores 11.8 MB, and not 16.6. | See below. |
| **Later compaction** | In the replay, a save copies 2.0 MB, and not 3.5. A small actor's save copies 0.1 to 0.3 MB, and not 1.1 to 1.4. | The workspace's packs hold 1.56 times its live bytes, and not 1.42. A small wake makes 64 reads, and not 50. |
| all three | 11.5 MB stored and 34.7 written, against 17.5 and 80.2 | The pause's p50 was 636 ms, against 571. |

[The replay](edit-bytes/replay_test.go.txt) and those runs allowed six spare packs. We then chose four, since a long line of forks kept 13 packs with six.
With four, and with the nodes' logs on the same servers, a run on a swamped machine stored 12.3 MB and wrote 41.8.

### Holes

A vacuum copies all that is live in a volume. A hole frees a pack's blocks and copies nothing, so a busy server also no longer holds a sixth of garbage.
A deletion is not synced, and one that a power cut undid would leave a hollow pack that counts as a copy. So the server syncs first.
Each needle keeps its header, so a lost index can still be rebuilt.

**A server at rest still vacuums its holes away,** so that its folder is as long as its contents for any tool that copies it. That is one rewrite, of 950 MB in the run above, against 420 before.
Spread over only 40 edits, it makes their cost 58.6 MB each, against 90.7. A large store never rests. A server that is short of room vacuums as before.

### Patches

The patches are a sixth space, so the index, compaction, the collector and the checks needed no change. A patch is against the base and not against the last version, so there is no chain.

- **A save reads the bases** of all changed pages that compress, if they are on its machine. That is about 17 MB for an edit. In the replay, a save's CPU time was 614 ms against 620, since it has less to compress.
- **A wake from the store reads more.** To rewrite hot pages had also kept them together. To load only the pages that the last edit changed took 19 MB in 190 reads, against 13.5 MB in 38.
  After 30 saves with no wake from packs, it took 31 MB in 650 reads. A real wake also uses the neighbours of those pages, and its added time was the same: a p50 of 368 ms against 375, in eight wakes each.
  Compaction [has since learnt to gather those bases](quicker-wakes.md#the-bases-of-patched-pages).
- **The packs hold less:** 1.33 times the live bytes in the replay, with the later compaction.
- A save holds at most 4 MiB of patches. A load holds 16 bytes for each changed word.

## What lost

| option | result |
|---|---|
| Patch a page only if an eighth of its words differ, and not a quarter | 12.2 MB stored against 11.8, with a tenth fewer reads |
| Merge only packs that are a quarter live | It copied a sixth less, and held 1.75 times the live bytes against 1.41 |
| [A codec for heaps](edit-bytes/words.go.txt), with a table of recent words and steps between pointers, before zstd | 21% fewer bytes of young pages and 15% of old ones, for a third more CPU time. It would make 0.43 about 0.36. Not built |
| zstd's `better` level; bytes sorted by their place in a word; pointers made relative | 3% less; 40% more; 2% less |
| The sentry's state with its last version as a dictionary | 0.15 MB less, which is not worth a second read at each wake |

**The floor for any delta is the 7.5 MB of new pages, three times: 0.28.** Only fewer saves go below it, and a template may now choose its `--checkpoint-every`.

## Wrong guesses

- We expected deltas to be most of the gain. V8 allocates 50 MB for one completion, and its XOR with older garbage is three times as large as itself.
- We expected more spare packs to lower what an old actor copies. One that rewrites random places still spends all its credit, 0.83 MB for each 0.67, whatever the rule. The gain is for the young, and for pages that die soon.
