# Short records of clients, for format 10

2027-01-10. Status: a record.

A model that wrote none of the code recorded clients under faults, and judged the records against [the promises](../test/promises/promises.md), to which it added 764 to 799.
No confirmed data was lost, no answer was wrong, no rollback was silent, and no request ran twice or was overtaken.
**`torpor store check` did not end within 180 s under the load, and that is open.** No run passed as a whole, since chosen rounds leave rules with no case.

    sudo make check-promises CHECK='--wide --seed 6402 --rounds drain,replace-routers,orderly-restart,lose-routers,kill-leader-and-store,too-few-stores,stop-while-the-store-is-away,kill-nodes-that-share,kill-nodes-in-rebases,kill-node,freeze-node,cut-node-one-way,kill-node-of-sleepers,kill-node-keeper-and-anchor,kill-node-under-open-requests,pause-after-a-crash,crash-between-two-cuts,empty-node-and-store-and-kill-leader,blackout,mayhem'

## Every run

Each had `--wide`, compaction, and 9 cores of a machine of 32 that also ran the whole suite, at a load of 100 to 125. Its disks were in RAM, so no kill lost an unsynced write.
Seed 6403 began during the last weighing of 6402. No seed was repeated.

| seed | code | calls | faults | s | s that the recorder stood still | rules: held, broken, no case | spoilings noticed, of 95 |
|---|---|---|---|---|---|---|---|
| 6401 | 13e10ab7, before the new scheduler | 6,208 | 6 | 246 | 3 | 86, 0, 31 | 70 |
| 6402 | 40028478 | 31,118 | 22 | 809 | 62 | 93, 1, 23 | 75 |
| 6403 | 1dbbf9c6 | 10,421 | 8 | 310 | 8 | 89, 1, 27 | 71 |
| 6404 | 1dbbf9c6 | 3,204 | 4 | 136 | 1 | 86, 0, 31 | 70 |

Seed 6401 played `replace-routers`, `lose-routers`, `kill-node` and `mayhem`. Seed 6403 had `kill-nodes-in-rebases`, `lost-registry` and `old-registry-under-a-frozen-node` in place of `kill-node`.
Seed 6404 played the first two alone. **No run had a35b215e,** which changes gVisor's shared memory, or anything later.

| what the new work met | 6401 | 6402 | 6403 |
|---|---|---|---|
| calls through lone routers | 2,630 | 13,002 | 4,510 |
| rebases | 5 | 26 | 8 |
| forks of a guest with 64 MiB of pages | 12 | 39 | 15 |
| looks at a node that found shared memory | 27 of 136 | 198 of 1,190 | 40 of 238 |
| kills of a node that had shared memory at the last look | 0 | 3 | 0 |
| sweeps of all of a guest's memory, at least | 7 | 46 | 12 |
| guests that were stopped after loading with no worker, at least | 239 | 1,487 | 346 |
| rollbacks that a polling sandbox was told of | 0 | 4 | 3 |

In seed 6402, these cases held: 2,376 durable answers, 394 counted losses, 1,487 repeated ids, 6,487 pairs in order, 2,844 refusals on time, 20,494 links, and 120 actors read back from the store.
In both rebuilds of seed 6403, the lone routers were left running. Both stopped by themselves each time, and no call got old state.

## What broke

### The check of the store did not end

This broke `store-is-repaired` in seed 6402. A store server had come back empty, and the cluster was ready 29 s later. A check that began after a `blackout` was ended at 180 s, with no result.
The next one had no load of clients, and passed in 17 s. So nothing was lost, but the repair was not seen to end before `mayhem` began.
[An earlier check](promises-check.md) saw the same. **The cause is not known.** By reading, `checkActor` follows a moving head up to 20 times, and here heads move every 3 s.
It also counts a source's packs again for each fork. A want of processors would explain it too. The limit was not changed.

### A router that replaced itself

This broke `no-process-dies-unasked` in seed 6403, four times. **The new round was wrong.** Router-2 had been replaced, and its successor was frozen 4.5 s later.
Half a second after that, the frozen process logged a SIGHUP that the check had not sent, and replaced itself. The check then missed it, and three times started another, which found the port taken.
A kernel sends SIGHUP and SIGCONT to a group that is orphaned while a member is stopped, as by the first process's exit. That fits, but the exit's time is not in the record.
The third process served throughout, and `never-dropped` held.

## The verdict on each promise

This adds up seeds 6401 to 6403. A rule often judges only a part of its promise. Promise 165 counts as held, by seeds 6401 and 6402.

| verdict | count | promises |
|---|---|---|
| One of its rules is `store-is-repaired`, which broke. | 7 | 16, 130, 175, 178, 181, 286, 324 |
| All its rules held. | 168 | 1-8, 10-13, 15, 17-19, 21-23, 27, 31, 33, 36-50, 52-53, 55, 57-58, 60-63, 66-69, 71, 76-80, 82-84, 87-90, 92-93, 95, 97-98, 101, 110-112, 118-119, 123, 125-129, 131-138, 144-149, 153, 163-168, 172-174, 179, 183, 185, 188, 192-193, 200-201, 203, 217, 226, 233-236, 264, 269-270, 272-273, 280-281, 285, 300-301, 310-314, 317-320, 325, 345, 350-352, 366, 369, 401-403, 448, 467, 700-701, 703-704, 709-710, 714-715, 764, 766, 769, 775-777, 781-782, 796, 799 |
| Some held, and the others had no case. | 21 | 9, 24, 26, 28-29, 51, 54, 59, 81, 91, 106, 113, 115, 120, 122, 189-191, 266, 293, 702 |
| Not judged: its rules had no case. | 25 | 14, 32, 105, 107, 184, 186, 202, 225, 265, 271, 274-275, 294-295, 316, 346, 360-361, 363, 372, 423, 639, 705, 717, 722 |
| Not judged: it has no rule. The list names its tests, which were not run for this. | 517 | 20, 25, 30, 34-35, 56, 64-65, 70, 72-75, 85-86, 94, 96, 99-100, 102-104, 108-109, 114, 116-117, 121, 124, 139-143, 150-152, 154-162, 169-171, 176-177, 180, 182, 187, 194-199, 204-216, 218-224, 227-232, 237-263, 267-268, 276-279, 282-284, 287-292, 296-299, 302-309, 315, 321-323, 326-344, 347-349, 353-359, 362, 364-365, 367-368, 370-371, 373-374, 404-422, 424-447, 449-466, 468-638, 640-699, 706-708, 711-713, 716, 718-721, 723-724, 760-763, 765, 767-768, 770-774, 778-780, 783-795, 797-798 |

These rules had no case: `work-in-the-log-is-counted`, `replaced-node-answers-nothing`, `heartbeats-keep-nobody-out`, `held-actors-need-no-leader`, `silent-node-is-given-up-early`, `silent-node-is-not-given-up-too-early`, `backup-restores-whole`, `slow-reader-gets-its-body`, `hold-goes-on`, `pause-ends-a-hold`, `late-pause-ends-no-hold`, `refused-pause-ends-no-hold`, `last-node-is-not-drained`, `timer-job-runs-to-its-end`, `withdrawn-timer-does-not-fire`, `full-store-recovers`, `no-store-confirms-nothing`, `old-registry-is-refused`, `old-store-confirms-nothing`.

- **Lulls are judged only weakly.** The nodes were short of RAM, so the polling sandboxes were often put to sleep, and no meter shows a lull. No client did work that ends a lull from inside.
- No meter shows sweeps of files, or whether a kill fell within a sweep. No guest was of the real size.
- No run had an upgrade, a privileged guest, a tenant, a backup, a rewind across a rebase, the new clients or MCP.

## What stands between the check and a whole pass

1. **It was not tried.** Its four parts need 32 quiet cores for about 25 minutes. These runs played 18 of its ordinary rounds.
2. `store-is-repaired`, above, if the load can bring it about on a quiet machine too.
3. `silent-node-is-given-up-early` broke in each of the last three whole checks, and its new round has never had a calm machine ([KB-53](bugs/KB-53.md)).
4. Rules of time that a saturated machine has broken, and which are still known issues: `held-actors-need-no-leader` ([KB-52](bugs/KB-52.md)), `log-is-sealed-without-some-copies` ([KB-51](bugs/KB-51.md)),
   and `turns-go-on-and-repeat-no-call` ([KB-27](bugs/KB-27.md)). The last two held here, in seed 6402 with 1 and 54 cases.
5. `heartbeats-keep-nobody-out` has not met the new scheduler, which lets a full node refuse wakes. Promises 160 and 275 were weakened for that, and 275 is not marked so.
6. `garbage-is-collected` held narrowly, with no actor left: 1,079 MiB of 1,094 after 82 s, and 1,183 of 1,190 after 81 s. It stops looking at the first pass, and has 120 s.
7. The node that [stopped by itself](short-records.md) is not proved mended. It did not come again in three rounds of `mayhem`.

## Changes to the check

No limit, seed or rule was eased. Without `--wide`, the load and the plan are as they were. None of these has had a second reader.

| change | why |
|---|---|
| `--wide` adds two lone routers, the clients of `wide.py` and four rounds, and gives nodes 1.5 GiB. | No client met this format's work. Sweeps and shared memory need RAM to spare. |
| `reboot` also wants each answer after a rebase to come from the new template's command. A guest's first link names its template. | It is the only rule that changed. **No spoiler tries the new clause.** |
| In a rebuild, lone routers may stop by themselves, as nodes do, and owe no answer meanwhile. | recovery.md says that they do. |
| `replace-routers` waits for the old processes to end, and fails if one does not. | See above. The same check must not freeze a successor beside its parent. Only seed 6404 had this. |

## After the last fixes

The same check was run once more on d2794e4e, which has the last sandbox build and the mended rule for rebases. The one who ran it had written some of the code.

    sudo make check-promises CHECK='--wide --seed 6405 --rounds kill-nodes-that-share,kill-nodes-in-rebases,kill-node,freeze-node,lose-routers'

It had 6,413 calls and 7 faults in 203 s, on 12 cores beside the suite. 87 rules held, none was broken, and 30 had no case, so the run did not pass as a whole. The judge noticed 70 of 95 spoilings.
