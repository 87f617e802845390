# The last records of clients

2027-01-09. Status: a record.

A model that recorded clients put Torpor under load and faults, through rebuilds, backups and their restores, full store servers, and old or rotten disks.
No crash undid a durable or paused answer, no rollback was silent, and no id was delivered twice. It found [FIN-2](bugs/FIN-2.md) and [FIN-3](bugs/FIN-3.md), and repeated [COR-4](bugs/COR-4.md).
Its load and checker grew from [an earlier tester's](record-of-format-8.md), and are not in the repository. All disks were in RAM, so no kill lost an unsynced write. The nearest check is this:

    sudo make check-promises

## The records

Clients did all that they did in the earlier records. From 10102 on, they also used WebSockets, revisions, series with late attempts, and rewinds to fallbacks.
From 10102 to 10109, six clients of E2B's SDK ran commands, streams, uploads and pauses in three sandboxes. The machine's load was up to 314.

A restore came after the load. It took a backup that had been made under the faults, and each lasting actor was then read, asked for its old ids, and rewound.
The records up to 10107 are of commit 012bf562. The later ones have the fix of FIN-2, and from 10109 that of COR-4.

| seed | load | cluster | faults | requests | result, beside the known bugs below |
|---|---|---|---|---|---|
| 10101 | 150 s | 4 nodes | 23: old, empty and rotten disks, kills, freezes, cuts, stops, a drain | 4,037 | failed: a, b |
| 10102 | 130 s | 3 nodes | 10: two rebuilds, and single faults | 3,748 | passed. Both backups failed: b |
| 10104 | 130 s | 3 nodes | 13: full store servers twice, kills, freezes, cuts, drains; two backups | 2,497 | failed: FIN-2. Its restore was not judged, for a mistake in the load |
| 10106 | 120 s | 3 nodes | 13: two rebuilds, kills, freezes, stops; a backup and its restore | 3,873 | failed, and passed after c |
| 10107 | 120 s | 4 nodes | 11: a rebuild, old disks, and single faults; a backup and its restore | 2,887 | failed, and passed after c |
| 10108 | 150 s | 3 nodes | 14: rot twice, and faults of nodes; two backups and a restore | 3,191 | failed: a. Its logs showed FIN-3 |
| 10109 | 120 s | 3 nodes, a folder | 10: a full store, two rebuilds, and single faults | 2,934 | passed |
| 10110 | 110 s | 4 nodes, 3 zones, a cold bucket | 13: empty disks, a zone, a kill of all, and others; two backups and a restore | 2,156 | passed |

10103 and 10105 were stopped early, to correct the load, and are not counted. Before its stop, 10105 showed c, known bugs, and one `GET` with an old epoch.

- a. `store check` exited with 1 for packs with "2 of 3 good copies", after the rot. In 10108 it still did three minutes later. On an idle, smaller store, all rot was mended within 83 s, in two runs of two.
- b. The tester's disk became full. Two requests were refused for that. One backup named the cause, and the other said only "context canceled".
- c. A rewind's checkpoint has the number of the epoch that it undid. A rule took such a fallback to hold that epoch's requests, and was corrected. No second reader has checked that.

| known bugs that the records showed | cases |
|---|---|
| A request was passed by a later one of another router, during or just after a fault. These were not traced. | 240 |
| The same with no fault. These were not traced, and may be [COR-2](bugs/COR-2.md) or [COR-3](bugs/COR-3.md). Two came after the fix of COR-2. | 34 |
| `lost` listed a request that the guest had. Those that were read were concurrent ones, as in [KD-18](bugs/KD-18.md). | 53 |
| A restored guest began a concurrent request again, from the same delivery. | 25 |
| A guest served a timer twice. The two that were read were slow calls of a concurrent guest. | 5 |

## The other runs

| what was tried | runs | control |
|---|---|---|
| A `GET` whose router loses packets for 0.15 s, while a pause goes on | 8 of 8 had an old epoch, in each of three runs. With the fix of COR-4, 0 of 8. | 0 of 8 |
| Requests after a stall in a long request | 4 of 4 were refused, in each of two runs. With the fix, 0 of 4 in each of three runs. | 0 of 4 |
| Requests after a stall and a rewind, as in 10104 | 0 of 3 were refused, with or without the fix. So only the record and a unit test show that form. | none |
| Rot in the leftovers of deleted packs | The count of lost packs kept rising, in one run. | It stayed 0. |

## Which promises were judged

The numbers are as in [an earlier record](records-across-disks.md#which-promises-were-judged).

**Judged,** many only in part: B1-B5, B7, B11, 1-13, 17-19, 21-24, 28-29, 31, 36-46, 48-49, 51-54, 57-60, 62, 67, 78, 80-82, 84, 87-90, 92, 97, 106, 113, 115, 118-122, 125-128, 130, 132,
134-138, 144, 146-148, 163, 166-167, 173, 175-176, 178, 181, 183, 190-193, 200-201, 203, 211, 217, 264-267, 269, 272, 310-312, 333, 335, 337-338, 345, 350-352,
360-361, 363-364, 369, 401-403, 405, 422-423, 425, 427, 435, 446, 448-449, 452-453, 455, 525, 547, 550, 555, 633, 636, 645, 647, 649, 651.

**Not judged:** B6, B8-B10, B12, B13, 14-16, 20, 25-27, 30, 32-35, 47, 50, 55-56, 61, 63-66, 68-77, 79, 83, 85-86, 91, 93-96, 98-105, 107-112, 114, 116-117, 123-124, 129, 131,
133, 139-143, 145, 149-162, 164-165, 168-172, 174, 177, 179-180, 182, 184-189, 194-199, 202, 204-210, 212-216, 218-263, 268, 270-271, 273-309, 313-332, 334,
336, 339-344, 346-349, 353-359, 362, 365-368, 370-374, 404, 406-421, 424, 426, 428-434, 436-445, 447, 450-451, 454, 456-524, 526-546, 548-549, 551-554, 556-632,
634-635, 637-644, 646, 648, 650, 652-699.

No record had a retirement, a rebuild with absent servers, a restore with `--join`, a store that was put back, a growth, an upgrade, a rewind to checkpoint 0, or the Go client. E2B's sandboxes were not read after a restore.
