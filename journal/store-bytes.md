# What the store's bytes are for

2027-01-10. Status: in use. **The target of 3.6 bytes for each of `stored_bytes` is missed,** and cannot be met while actors keep their fallbacks.

At rest the servers held 5.1 bytes for each byte of the actors' `stored_bytes`, where three copies explain 3. Fallbacks are 2.09 of the other 2.14, and nothing leaks.
What can be freed is dead pages, which `stored_bytes` counts too. Nodes now tidy a sleeper that no node has cached, after hours and not days.
That freed 16% and 40% of the actors' space on two loads. The ratio went from 5.14 to 5.95 on one, and from 4.48 to 3.92 on the other.

    make build build/python.tar && go build -o build/account ./journal/store-bytes/account
    sudo unshare --net journal/store-bytes/play.py soak /var/tmp/before                         # or: sessions
    sudo REST=120 unshare --net journal/store-bytes/play.py soak /var/tmp/after --cold-after=150s

## The problem

A soak of 30 small actors left 1,579 MiB on the servers, for a `stored_bytes` of 308. Nobody knew what the rest was.
[`account`](store-bytes/account/main.go) joins the blocks of each server's files, the volumes' indexes, and the indexes of each actor's checkpoints. Its rows add up to the blocks on the disks.

- **soak** has that soak's shape, with 9 actors in place of 30. Each has 8 MiB and 100 small files, and rewrites them about five times in 160 wakes. It is awake too little to outlive a fallback.
- **sessions** has 3 actors of 64 MiB and 40 MB of files. Each works for 130 s, mostly on a small part of its data, so its fallbacks are replaced.

Both ran on four nodes with ext4, on three cores of a machine whose load was 40 to 260.

## The account

All figures are MiB on the servers' disks, with all copies. Each load was aged once, and each column then began from a copy of that folder.

| | soak | tidied | cold | sessions | tidied | cold |
|---|---|---|---|---|---|---|
| a. what the heads need | 190.4 | 190.5 | 190.5 | 499.9 | 500.5 | 500.7 |
| b. what only fallbacks need | 195.4 | 195.4 | 165.2 | 326.4 | 181.5 | 169.3 |
| c. dead frames in packs that a head names | 90.0 | 13.4 | 0.7 | 189.5 | 13.9 | 0.6 |
| d. dead frames in packs that only fallbacks name | 0 | 0 | 0.3 | 155.9 | 2.6 | 0.9 |
| e, f. uncollected packs, and spare copies | 0 | 0 | 0 | 0 | 0 | 0 |
| g. deleted needles, headers and part blocks | 1.5 | 1.6 | 1.7 | 1.4 | 1.6 | 1.6 |
| h. the volumes' indexes and other files | 3.2 | 3.0 | 2.8 | 3.4 | 2.9 | 2.8 |
| i. the catalog and the keys | 0.4 | 0.5 | 0.5 | 0.3 | 0.4 | 0.4 |
| **sum** | **480.9** | **404.3** | 361.7 | **1,176.8** | **703.4** | 676.4 |
| `stored_bytes`, one copy | 93.5 | 67.9 | 63.7 | 262.9 | 179.7 | 167.1 |
| **the sum over `stored_bytes`, which is the target's ratio** | **5.14** | **5.95** | 5.67 | **4.48** | **3.92** | 4.05 |
| the sum over one copy of a | 7.57 | 6.37 | 5.70 | 7.06 | 4.22 | 4.05 |
| the sum over one copy of a and b | 3.74 | 3.14 | 3.05 | 4.27 | 3.09 | 3.03 |

The template (138), the sandbox build (39) and the ballast (32) are there before any actor, and are left out, as in the first soak. The sum came to the same 5.1.
The last row is the ratio of [the cold tier](cold-tier.md), which counts a fallback's pages as live. It is not the one that the target was set on.

Three more runs of each "tidied" column gave 404 to 405, and 705 to 706. One of those six failed, since a rest of 25 s ended in the middle of a vacuum.
Those columns used a build whose `maxLookEvery` was 2 s. The third command above needs no such build, and ages new actors. It gave **413** (5.79; 3.23 by the last row) and 701 (3.78; 3.11).

## The roofline

The collector, the vacuum and the catalog leave 1% together, so we changed none of them.
With three copies and no dead byte, the ratio is 3 × (a + b) / a. That is 5.6 for the soak, and 4.0 for the sessions. For 3.6, fallbacks would have to be a fifth of the head.
The soak's fallbacks are its first two checkpoints, of which it has since rewritten nearly every page. So they are as large as the head, and have no dead byte.

Dead frames in the head's packs are in both terms of the ratio. So **to free them can raise it, and to keep more of them would lower it.** We went by the bytes on the disks.

## The options

We built the last row, and measured the one before it. The others are worked out from the account.

| option | soak's ratio | why not |
|---|---|---|
| give up a sleeper's fallbacks | 3.05 | They are the way out of a crash loop that keeps memory, and a loop shows only at the next wake. |
| keep one copy of them | 3.75 | One lost disk then takes them, and it still misses. |
| count them in `stored_bytes` | 3.03 | It frees nothing, and tenants would meet their quotas sooner. |
| lower the limit at which a save cleans | higher | Every save would [copy more](compaction.md#the-limit), under load. A pack that a fallback names is not freed by that. |
| a shorter `--cold-after` | 5.67 | It closes sandboxes and spoils caches, so wakes get slower. It copies up to 32 bytes to free one. |
| **tidy what no node has cached** | 5.95 | It comes hours late, and never on a cluster whose caches hold every actor. |

## Tidying

It is [a move](cold-tier.md) within the store, with the same announcement, commit and notes of garbage. So it adds no way to delete a pack.

- The passes that look for cold actors find its actors too. An hourly pass of its own would read nine times as many records.
- It asks the actor's last node first. A move gives the head a new root, which would turn a wake from RAM or disk into one from the store.
- It reads the indexes of the head and the fallbacks, and counts what they need together. The manifests' own counts would take a page that only a fallback needs for dead.
- It acts if the dead bytes are over a sixth of those, and empties only the packs with that share. So it frees at least one byte for six that it reads. We tried no other shares.
- It joins patches to their pages, which can double a page that two checkpoints had shared. It gives up if the result is no smaller. No run of ours met that.
- The record notes that the head has been weighed, in a field that format 10 has. That is one write for each long sleep.

| | soak | sessions |
|---|---|---|
| freed, MiB | 77 | 473 |
| written to the servers' disks by tidying, MiB | 121 to 143 | 462 |
| with the vacuums that a store at rest makes afterwards | 260 | 939 |
| for comparison, written while the actors aged | 5,726 | 3,305 |
| processor seconds over those of an idle rest, in 25 s; in 40 s, with the vacuums | 3.0 to 3.7; 7.2 | 3.6 to 5.7; 9.0 |
| for comparison, those of the ageing, without the guests | 149 | 88 |
| reads of the next wake, before; after | 78 to 82; 63 to 64 | 89 to 97; 67 to 74 |
| median of that wake in each run, ms, before | 164, 121, 65, 133 | 185, 184, 167, 226 |
| median of that wake in each run, ms, after | 96, 79, 102, 98 | 198, 210, 168 |

Old and new ran in turn. The times are of 9 and 3 wakes on a crowded machine, and show no difference. We did not time other actors' wakes during a tidying.
[Moves to a bucket](cold-tier.md#results) raised their median by a fifth, so a node tidies only while four fifths of its workers are free.

We also ran a random history of forks, snapshots and rewinds against a model of every byte, with 5 killed nodes and 2 rebuilds of the registry. Its build tidied any sleeper at once.
It committed 23 tidyings, and gave up 136 for a wake. Every byte was right, also after 69 rewinds to fallbacks, and the deletions at the end freed the store.

## Wrong guesses

- The work was planned around the vacuum, the collector and the catalog. They were 0.05 of the 2.14.
- We took row b for the least that fallbacks need. In the sessions, 145 of its 326 MiB were pages that the head has too. A save's cleaning copies them out of a pack that a fallback then keeps.

## Not tried

- A save could leave alone the packs that a fallback names. That would spare those copies while the fallback lasts, but a busy actor's old packs are always some fallback's.
- Fallbacks alone could be tidied under a head that a node still has. That would free row d, and the doubled part of b.
- A store at rest vacuums its holes, which doubled the writes here, and frees nothing.
