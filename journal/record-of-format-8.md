# A record of clients on format 8

2027-01-09. Status: a record.

A model that recorded clients put commit 3bfd8607 under load and 83 faults, and judged 35,978 calls, of which 22,910 were requests for guests, by 90 rules.
No crash undid a durable or paused answer, no rollback was silent, and no id was delivered twice. It found three wrong answers, COR-1 to COR-3, and saw a fourth once.
Its load and checker grew from an earlier tester's, and are not in the repository. All disks were in RAM, so no kill lost an unsynced write. The nearest check is this:

    sudo make check-promises

## The records

Clients sent plain, durable, syncing, concurrent and pipelined requests, repeats, streams, holds and timers, and had guests exit.
Others paused, moved, forked, snapshotted, rewound, rebooted, exported, deleted and made again the same actors. A *stutter* is a row of freezes of under a second each.

| seed | load | cluster | faults | requests | result, beside the table below |
|---|---|---|---|---|---|
| 9101 | 150 s | 4 nodes | 16: kills, freezes and cuts of nodes, members and store servers | 4,358 | failed, and passed after a |
| 9102 | 150 s | 4 nodes | 16: old disks of a member and a store server, a rotten cache, stutters, drains, stops, a kill | 5,089 | failed, and passed after a |
| 9103 | 90 s | 3 nodes, a folder | 10: a full store three times, twice with a kill; a kill of all, stops, freezes | 2,849 | passed |
| 9104 | 110 s | 5 nodes, 3 zones, a cold bucket | 16: empty disks, zones, machines, the bucket, a kill of all, drains | 4,747 | failed, and passed after a |
| 9105 | 130 s | 4 nodes | 12: stutters, freezes, cuts, a kill | 3,278 | failed, and passed after b |
| 9106 | 70 s | 3 nodes, guests that exit late | 13: rot on a store server, kills, freezes, cuts, stops | 2,589 | failed: c |

In the last two, old reboots and rewinds were repeated, and refused ones were given up. No second reader has checked the changes a and b.

- a. Four rules predated format 8, whose rewinds bring back timers and take requests out of `lost`. They were corrected, and the same records were judged again.
- b. A rule took a timer that was set after a rewind, but before the answer to its retry, for an earlier one. It now compares the counts of rollbacks.
- c. `store check` exited with 1 for packs with "2 of 3 good copies", after the rot. Only the end of its output was kept. The mending (176) is not shown.

| what the records showed | cases | bug |
|---|---|---|
| A guest served a timer again after a rewind, though its memory had the first call. | 7 | COR-1 |
| With no fault, a request was passed by a later one of another router, during a move. | 1 | COR-2 |
| The same for a pipelined request. | 25 | COR-3 |
| A request was passed by a later one of another router, during or just after a fault. These were not traced one by one. | 306 | the bound in [REC-9](bugs/REC-9.md) |
| A `GET` that met a pause showed a lower epoch than an earlier answer, with no `stale`. The members stuttered. | 1 | not repeated |
| A restored guest began a concurrent request again, from the same delivery. | 27 | admitted in api.md |
| `lost` listed a concurrent request that the guest had. | 16 | admitted in api.md |
| A concurrent guest served a timer twice, with no rewind. These were not traced. | 2 | admitted in api.md |
| A guest that exits late crashed at each wake. | 2 | [KB-1](bugs/KB-1.md) |

## The other runs

| what was tried | runs | control |
|---|---|---|
| A snapshot or an export behind a timer's call | 8 of 8 guests served it twice, in each of two runs. An earlier try printed nothing, and seems to have timed out before its turn. | 0 of 8 |
| Requests at three routers behind a move | 3 of 4 rounds were out of order, in each of two runs. Behind a pause, a snapshot, a reboot, a rewind or an exit, 0 of 56 were. | 0 of 32 |
| A pipelined request, and a later one at another router | 6 of 6 were passed, in each of two runs. | 0 of 6 |
| `GET`s during pauses | 0 of 4,011 and 0 of 3,107 had a lower epoch. | 0 of 1,470 |
| `GET`s during pauses and moves, while the members stutter | 0 of 3,020 and 0 of 2,240 had a lower epoch. | 0 of 3,117 |
| A grown disk through a rewind. The keys of reboots, rewinds and forks, and the timers of snapshots and fallbacks, through a lone node's rebuild | All held, in one run that was judged by eye. | none |

The kernel had no `netem`, so no link was slowed.

## Which promises were judged

The numbers are as in [an earlier record](records-across-disks.md#which-promises-were-judged).

**Judged,** many only in part: B1-B5, B7, B11, 1-13, 17-19, 21-24, 28-29, 31, 36-46, 48-49, 51-54, 57-60, 62, 67, 78, 80-82, 84, 87-90, 92, 97, 106, 115, 118-122, 125-128, 130,
132, 134-138, 163, 166-167, 173, 175, 178, 181, 183, 200-201, 203, 211, 217, 264-265, 310-312, 333, 335, 337-338, 345, 350-352, 364, 369, 401-403, 435, 446, 448-449, 452-453, 455,
525, 547, 550, 555, 633, 636, 645, 649, 651. 11, 12 and 128 had few cases.

**Not judged:** B6, B8-B10, B12, B13, 14-16, 20, 25-27, 30, 32-35, 47, 50, 55-56, 61, 63-66, 68-77, 79, 83, 85-86, 91, 93-96, 98-105, 107-114, 116-117, 123-124, 129, 131, 133,
139-162, 164-165, 168-172, 174, 176-177, 179-180, 182, 184-199, 202, 204-210, 212-216, 218-263, 266-309, 313-332, 334, 336, 339-344, 346-349, 353-363, 365-368, 370-374, 404-434,
436-445, 447, 450-451, 454, 456-524, 526-546, 548-549, 551-554, 556-632, 634-635, 637-644, 646-648, 650, 652-699.

No record had a rebuild, a backup, a retirement, a full store server, a WebSocket, a series, a revision, a rewind to a fallback, or the Go and E2B clients.
