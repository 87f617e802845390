# Three times the refusals, and what makes the other tails

2027-01-08. Status: a record.

The [last check of the promises](promises-check.md) had nearly three times the refusals of the one on 444f6270. Under one load, the two builds refuse about as many, so we changed nothing for it.
We also looked at the tails of `packed` and `thrash`, at a burst of new sandboxes, and at idle ones. Little of those is scheduling.

    sudo bin/torpor bench packed --json | journal/storms/tails.py

## The refusals

In the records, the `busy` actors got about 200 answers a minute in both runs. But the guests were slower: one that was already running took a median of 618 to 712 ms to answer, against 210 to 332.
Both runs filled the machine. The guests then get only what the servers leave, and a refused client sends its request again, so a little more load makes many more refusals.
The later run had two more clients, and began at a load of 27, against 3.

We played the check's load for 45 s with no fault and without those clients, on six busy cores. A cell has two runs. The cores are from `perf`, in the second.

| build | answers of `busy` | refusals | cores in `torpor` | in sentries | in store servers | reading packs | making packs |
|---|---|---|---|---|---|---|---|
| 444f6270 | 265, 243 | 2,386, 2,190 | 3.2 | 1.3 | 0.66 | 0.10 | 0.26 |
| 8b60ccfa | 251, 217 | 1,824, 1,741 | 3.3 | 1.5 | 0.38 | 0.26 | 0.09 |

We then played it on a quiet machine, with four clusters of 8 cores side by side. **The two new clients nearly double the refusals,** and without them the new build refuses fewer.

| build | the two new clients | answers of `busy` | refusals |
|---|---|---|---|
| 444f6270 | no | 309 | 425 |
| 1f8e219e | no | 402 | 248 |
| 1f8e219e | yes | 463, 402 | 453, 487 |

Saves have become cheaper, and **to read and decode packs costs two and a half times what it did.** That is probably because a patched page needs two frames. We did not prove it.

## `packed` and `thrash`

We ran both small, on six busy cores. Times are means of the slowest tenth, in ms.

| workload | queue | restore | in the guest |
|---|---|---|---|
| `packed`, on three nodes of two workers | 192 | 107 | 372 |
| `thrash` at half load, on one node of two workers | 7 | 84 | 263 |

The benchmark's RAM leaves a node's guests 192 MiB, which holds a few sandboxes. So most wakes are from packs, and spend their time on faults.
In `packed`, 19 of 144 requests got no worker or no RAM in their 60 ms, and moved. They were half of the slowest tenth. To keep one wake's RAM free might spare those, and we have not tried it.
In `thrash` a wake keeps its worker for 0.3 s beside the hold's 0.5. So its step of 75% was already above the capacity there, and all its tail was queue.

On the quiet machine, in one run each of 1f8e219e, **both targets were missed.** `packed`, with 14 actors for each of 16 workers, had a p99 of 630 ms over 384 requests.
`thrash` on four workers had 491 ms at a quarter of the load, 386 at half and 1,826 at three quarters. The slowest requests below the capacity again spent most of their time in the guest.

## A burst of new sandboxes

In [a burst of 100](bugs/NEW-1010.md), with the saves that followed, the sentries used over half of the processor time. Their profile is flat, with the handoff's futexes on top at 14%.

## Idle sandboxes

200 E2B sandboxes each had Python's `http.server`, which polls twice a second. With no request they cost 3.9 cores: 1.6 in the two nodes, 1.1 in the sentries, 0.8 in the registry and 0.4 in the store.

    sudo journal/storms/burst.py idle 200 2 4 3GiB

A guest with so near a timer never sleeps by itself. Each poll is a continue and a stop, and since the guest has run, it is saved every 10 s. The registry's part and the store's are for saves.
To skip the save of a guest that has only polled would remove much of this. But a crash could then undo more than 10 s of what it counts in memory, which e2b.md promises against. So we left it.
The scheduler's plans were 2% of the whole, and its measuring of each stopped guest 4%.
