# Records of clients across rebuilds, backups and damaged disks

2027-01-09. Status: a record of commit f4491082.

A model that wrote none of the code recorded 37,211 attempts through 21 rebuilds, 10 backups and 9 restores, and judged them by 106 rules.
No crash or rebuild undid a durable or paused answer, no rollback was silent, and no id was delivered twice. Three refusals in seed 7307 are not explained.
Its load and checker were its own, and all disks were in RAM, so no kill lost an unsynced write. The project's nearest check is this:

    sudo make check-promises

## Every run

| seed | cluster | faults | requests | result, beside the known bugs |
|---|---|---|---|---|
| 7301 | 4 nodes | rotten caches, a cut, a rebuild | 1,090 | BROKEN by a mistake in its harness. Its 7 "dropped" calls came as the harness failed; the 3 that it read were never sent |
| 7301 again | 4 nodes | 3 rebuilds, 3 backups, old and empty machines, a kill of all, full store, rotten caches, kills, cuts, a freeze | 6,605 | PASSED |
| 7302 | 4 nodes | 4 rebuilds, each followed by a disk from before it; full member, full store, rot on a store server | 6,816 | FAILED: RCD-3 (1), and note a |
| 7303 | lone node | 3 rebuilds, 2 backups, its disk full for up to a minute, a kill while full | 4,328 | FAILED: RCD-3 (45), and note b |
| 7304 | 4 nodes | a full store with a kill of all nodes and servers, with 2 rebuilds and with 2 backups; full nodes; rotten parked images | 6,519 | FAILED: RCD-3 (4) |
| 7305 | 3 nodes, shared folder | 6 rebuilds with nodes left running or frozen, old member, full store, a backup, a kill, a cut, a freeze | 4,868 | FAILED: RCD-3 (7), and note c |
| 7306 | 5 nodes, 3 zones, cold bucket | a rebuild, a backup, old machine with a kill of all, node with keepers, one of each, flaps, a zone, frozen members, a drain, a stop | 5,047 | PASSED. The recorder stood still for 14.8 s in all, which the rules for lateness subtract |
| 7307 | 3 nodes, bucket | a rebuild, a backup, a kill, a cut, freezes of nodes and of the bucket | 1,938 | FAILED: note d, **not explained** |

- a. `store check` exited with 1 for "2 of 3 good copies", as it should after the rot that it had put on one server. It did not wait for the scrub, so the mending (176) is not shown.
- b. At first it also broke two `late-` rules that assume a store with room: the checker had taken a lone node's full disk for no fault. It corrected that, added rules for 14, 184 and 185, and judged the same record again. No second reader has checked that change.
- c. Four `actor.crashed` events never came. All four are of one node that was killed in the second in which a backup began. That is the pattern of OPR-12, but it did not prove that the backup did the reaping.
- d. Three requests were held for 10 s and refused, in the first seconds of the load. They began 6 to 10 s before the first fault. A node then logged that it was slow at writing the catalog. The cause is not known, and it does not put it down to load. The refusals were in time, and retryable.

## Which promises were judged

The numbers are those of [the list](../test/promises/promises.md), and those above its last belong to promises of the manual that it lacks. B1 to B13 are the first requirements.

**Judged,** many only in part: B1-B5, B7, B11, 1-14, 17-19, 21-24, 28, 29, 31, 36-46, 48, 49, 51-54, 57-60, 62, 67, 78, 80-84, 87-90, 92, 97, 106, 113, 115, 118-122, 125-128, 130, 132, 134-138, 163, 166, 167, 173, 175, 178, 181,
183-185, 188, 189, 192, 194, 200, 201, 203, 211, 217, 264, 265, 310-312, 333, 335, 337, 338, 345, 350-352, 360, 361, 363, 364, 369, 401-403, 407, 420, 422, 423, 425, 426, 435, 446, 448, 449, 452, 453, 455, 525, 547, 550, 555, 633, 636, 645, 649, 651.
91, 179 and 642 were judged only by the finds' scripts. 106, 113 and 128 had under ten cases. 194 is weak: at least three rebuilds had ended before I could interrupt them.

**Their faults were made, but only the general rules judged the outcome:** 70, 71, 164, 165, 168, 170, 172, 174, 176, 186, 190, 191, 193, 195, 293, 317-319.

**Not judged:** B6, B8-B10, B12, B13, 15, 16, 20, 25-27, 30, 32-35, 47, 50, 55, 56, 61, 63-66, 68, 69, 72-77, 79, 85, 86, 93-96, 98-105, 107-112, 114, 116, 117, 123, 124, 129, 131, 133, 139-162, 169, 171, 177, 180, 182, 187, 196-199,
202, 204-210, 212-216, 218-263, 266-292, 294-309, 313-316, 320-332, 334, 336, 339-344, 346-349, 353-359, 362, 365-368, 370-374, 404-406, 408-419, 421, 424, 427-434, 436-445, 447, 450, 451, 454, 456-524, 526-546, 548, 549, 551-554,
556-632, 634, 635, 637-641, 643, 644, 646-648, 650, 652-699.

Of the triggers of known bugs, the load lacked: guests that exit late (KB-1), rot in a store server's index (STR-1), a rewind repeated after a reboot (REC-1), concurrent answers that set one timer (LOG-1), growth, and the Go and E2B clients.
No client sent a series, and only GETs and listings sent a revision.
