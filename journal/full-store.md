# A full or absent store

2027-01-05. Status: in use.

A cluster whose store was full went on acknowledging requests, blamed its workers, and could not be freed by deletions.
Now an actor whose save is overdue takes no requests, each writer of a disk leaves its own reserve free, and each store holds *ballast*: space that it can give up in order to delete.
With everything on one small disk, saves went on 2 to 12 s after the deletions, and within 24 s when ten large saves had to share little room.

    go test ./test -run 'TestActorsFillTheOnlyDisk|TestTwoOfFourStoreServersAreDown'
    go test ./test/faults -run 'TestScenarios/full'
    go test ./internal/storage/store/repair -run 'Reserve|NoByte|Little|PutFailed'

All times here are from a shared machine of 32 cores that was busy with other tests, and the disks were tmpfs. [docs/full-store.md](../docs/full-store.md) describes the result.
Two failures that this entry leaves open have since been mended: see [STO-2](bugs/STO-2.md) and [D2](bugs/D2.md).

## The problem

With full disks, actors in RAM were acknowledged and unsaved for six minutes. `torpor ready` passed, and the 503 blamed workers. Deleting actors freed nothing.
Tests on the old code showed three separate causes:

- **Puts overran the reserve.** A client measured a server in the background, and went on putting meanwhile. Four clients on four servers that
  shared 512 MiB left 1.1 MiB of a reserve of 64 MiB.
- **Spilled pages ignored the reserve** altogether.
- **SeaweedFS needs room to make room.** A deletion appends to two files, and a vacuum refuses to start without room for its copy. With no byte free, half of the packs
  were deleted, and two minutes later no put had succeeded.

## When to stop delivering

A node holds an actor's requests once its oldest unsaved answer is three checkpoint intervals old, whatever the reason. We considered holding only after a save has failed.
That would spare a healthy actor with a large save. But a store that hangs fails nothing for a minute, and the promise is about time. So the rule is by time, and only the
*blame* depends on a failure: `torpor ready`, the alert and the words of the refusal come from the store's own error.

Three things followed that we had not foreseen:

- A held request is no reason to take a worker. Otherwise unsaved actors would keep all the workers from those that can still be served.
- The scheduler counted on the RAM of actors that could not be saved, and so did not evict others that could go.
- A checkpoint is reported only once the catalog has it. A request that was released at the commit would have shown its predecessor as unsaved. So an overdue actor waits for the catalog too.

For the same reason the checker cannot take `Torpor-Checkpoint` as proof that an answer is unsaved: a fault can hold the catalog up just after a commit. It
judges pairs of answers in one epoch, and all pairs within a fault that is known to stop saves. When we took out the holding of requests, the scenarios `outage` and `full-cluster` both failed that check.

## Keeping room to delete

| option | verdict |
|---|---|
| SeaweedFS's `minFreeSpace` | It looks once a minute, which is several gigabytes late. |
| A patch to SeaweedFS that refuses puts at the reserve | It would be exact. But we have no patches to it, and it would not stop other programs. Not built. |
| Measure before every put | It adds a status call of 129 volumes to each save. Not built. |
| Spend a sixteenth of the measured room, and then measure again | Chosen. It costs nothing on a roomy disk, and becomes a measurement for each put on a nearly full one. |
| A ballast file, which a process of ours removes | `torpor store` replaces itself with SeaweedFS, so no process of ours stays with the server, and a node may be on another machine. Not built. |
| An empty volume with preallocated space, as ballast | Chosen, as well. Any node can delete it and create it again through the server's own calls. |

A ballast of a fixed hundredth of the disk would take gigabytes from every test cluster on a developer's machine. So it follows what the server stores, in powers of two from 8 MiB.

## Many saves, and little room

[tight_test.go](full-store/tight_test.go) has ten actors each rewrite 25 MiB on a full store, and then deletes one or two actors of 40 MiB. Each save needs 78 MiB
with its copies, and then frees most of that. The table has every run that we made.

| design | actors deleted | actors saved, of ten |
|---|---|---|
| retries take turns | 1 | 6 within 130 s; 3 within 60 s; 1 within 40 s. In the two runs that we watched, the room went to nothing and stayed there |
| retries take turns, and a failed save's packs are deleted again (as built) | 1 | 10 within 35 s; 6 within 120 s, twice |
| retries take turns, and a failed save's packs are deleted again (as built) | 2 | 10, within 22, 24 and 22 s |
| packs are deleted again, but retries do not take turns | 1 | 1 and 2, within 120 s |
| packs are deleted again, but retries do not take turns | 2 | 4 and 6, within 120 s |

One deletion is barely enough. In the two runs that stopped at six, the room came back to about 45 MiB after each try, which is less than a save needs. Without turns,
the saves shared whatever room there was and all failed, and they also overran the reserve of 96 MiB by up to 90 MiB.

**We had guessed that taking turns would be enough.** It was not, and the counters showed why: repair had made 18 copies and removed one. When one put of a save
fails, the others are cancelled, and their packs are deleted. But a server may finish a cancelled put after that deletion. The pack's incarnation
still lives, so repair took it for a live pack with one copy, and made two more. Each retry could leak 12 MiB in that way, until the next commit, which never came.

## A store full of replaced pages

The scenario `full-machine` failed in one run of 16, when `torpor ready` never passed after the deletions. We sampled the servers' indexes every 2 s.
The vacuum was not at fault: a wedged store had 879 MiB of volumes, and all of that was packs that had not been deleted.

[Compaction](compaction.md) lets an actor's packs hold 1.9 times its live bytes. The load's 17 actors start with about 25 MiB each, with their copies, and so grow to 900 MiB and more.
If the disk happened to be filled early in the run, that was more than it could take, even after the deletions. The actors took the freed room back within a minute.
Only a save can free replaced pages, and no save had room, so the store stayed full for good. Most runs passed because `ready` needs only one good moment.

| option | verdict |
|---|---|
| Always keep fewer replaced pages | Every save would copy more, even on an empty disk. Not built. |
| Let a save that frees room use the reserve | A save uploads its first packs before it knows what it frees, and deletions depend on the reserve. Not built. |
| Below twice the reserve, let saves clean down to 1.25 times the live bytes | Chosen. A save copies at most a quarter of the room that is left, so that the copying seldom makes it fail. |

To make the failure certain, we changed a copy of the scenario. It made the spare actors all at once, and after the deletions it gave the disk 1,221 MiB,
the smallest size that we had seen by chance. It then waited 45 s before it asked `ready`.

| build | runs that passed | MiB of packs after those 45 s |
|---|---|---|
| without the extra cleaning | 0 of 2 | about 860, and then 879, which is full |
| with it | 3 of 3 | 655, 673 and 735 |

With the fix, the packs still grew by about 100 MiB in that time. The guests' own state grows too, and we did not watch for longer.
The scenario itself is unchanged. It passed four runs of four with the fix, in 3 to 5 s, but it had also passed our six runs without it.
`TestDeadPagesDoNotFillTheStore` shows the same wedge with no timing in it.

**The scenario has since [failed once more](verify.md#the-failure-of-full-machine) in much the same way,** so this was not the whole cure. The next section has the cause.

## The wedge came back

[sample.py](full-store/sample.py) plays the scenario with seed 900, and prints the disk's size, the packs and the garbage each second. A scratch build also logged each save's live bytes.
`make test` plays the same scenario, as `TestScenarios/full-machine`, but with 12 actors, 12 visits a second and seed 1. The command has 16 actors and 20 visits.

### The cause

**The failure is older than waiting actors.** The build of 97109e0 failed two runs of two on a quiet machine. The newer build passed four of four just afterwards, but two of those needed 25 and 43 s.

**The size of the disk decides it, and that is left to chance.** The scenario shrinks the disk to what it holds once the spare actors have been made. The quieter the machine, the sooner that is, and the smaller the disk.
The two failed runs had 1,050 and 1,088 MiB, and the four that passed had 1,157 to 1,184. At a load of 500, three runs had about 1,600. The check's failed run came last, when the load had fallen.

The registry takes 210 MiB, the reserve 96, and the ballast 33. So the two failed runs had room for 706 and 746 MiB of packs. This is the smaller one:

| seconds after the deletions | free, in MiB | packs | garbage and ballast |
|---|---|---|---|
| before | 31 | 787 | 17 |
| 1 | 280 | 483 | 80 |
| 5 | 109 | 587 | 133 |
| 12 | 113 | 606 | 115 |
| 17 | 99 | 697 | 38 |
| 19, and to the end | 95 | 706 | 33 |

- **The collector and the vacuum are not at fault.** A wedged store has no garbage, only its ballast. The caches were empty. Spills and logs together took at most 4 MiB in the samples that we read from the ends of four runs.
- **The live bytes alone fit, but not by much.** With no fault, the 17 lasting actors had 449 MiB with their copies after 10 s, 516 after 40 s and 570 after 90 s. A short-lived actor and the template add 35.
- **The rest is replaced pages, so the wedge is real.** At 1.25 times the live bytes, the load wants about 750 MiB. The garbage of the last two seconds wants up to 100 more.

Two things made it worse. A save failed whenever that passing garbage filled the store, and its actor then kept `ready` from passing until it had had its turn.
And a save copied at most a quarter of the room that was left, so cleaning stopped just when it was needed. Small saves still fitted, and their replaced pages took the last room.

### What we tried

A scratch copy of the scenario gave the disk 1,100 MiB after the deletions, and asked `ready` for 50 s. Each row is one run, at a load of 30 to 100, so the table shows only tendencies.

| change | `ready` first passed after | wedged after |
|---|---|---|
| none | never | 28 s |
| a large retry skips its turn if there is room | never | 37 s |
| vacuum sooner, and four times as often | 14 s | 37 s |
| both of those | never | 36 s |
| a put waits 2 s for room | 14 s | 30 s |
| wait, and vacuum sooner | 9 s | 29 s |
| wait, and let a first try clean whatever the room | never | not in 50 s |
| wait, clean whatever the room, and vacuum sooner | 13 s | not in 50 s |
| clean down to an eighth, and vacuum sooner | 8 s | 45 s |
| wait, clean whatever the room, clean down to an eighth, and vacuum sooner | 11 s, and nearly always from then on | not in 50 s |

We built the last row without its change to the vacuum, which would have a large server copy whole volumes for a thousandth of garbage.
The wait is in the store's client, because the checkpoint engine never puts one name twice.
`TestAPutWaitsWhileTheStoreIsFullForAMoment` and `TestSavesKeepCleaningWhenLittleRoomIsLeft` guard those changes. The scenario is unchanged.

**This puts the wedge off, and does not cure it.** At a load of 600, we ran the same scratch scenario six times with those three changes, and in three of them with more frequent vacuums too.
`ready` passed within 8 s in five of the six, but five of them also wedged later, after 16 to 44 s.

Then we played the real scenario on a machine that was growing quiet, with and without the three changes. These are all of those runs:

| build | disks that passed, in MiB | disks that wedged |
|---|---|---|
| without the changes | 1,078 and 1,240 | 1,020, 1,029 and 1,079 |
| with them | 1,006, 1,065 and 1,081 | 982 and 1,025 |

At a load of 400 to 500 the disks had 1,437 MiB or more, and every run passed: six with the changes, and three without.

**The changes are not in use, and the scenario stands as failed.** They are kept as [a patch](full-store/wait-and-clean.patch). They do not make the scenario pass, and five runs a side do not show how much they help.
Nor have we shown the scenario to be wrong. The disk of 982 MiB had room for about 640 MiB of packs, and the live bytes reach about 605.

A cure would let a save that frees more than it writes borrow from the reserve. We did not build it, because deletions depend on the reserve, and that needs more testing than we could give it.
Even then, the load's live bytes keep growing, so the smallest of these disks would not hold it for long.

## Room on the wrong server

The outside check's mode `tight` (`test/verify/recovery/run.py FOLDER tight`) leaves two actors with 130 to 180 MiB of new files each, and then frees little more than they need.
In one run of four, the first was saved in 8 s, and the reboot of the second never ended. After the first save, the four servers had 266, 76, 92 and 92 MiB of room.
That is 526 MiB, and the reboot needed 432. But each copy needs a server of its own, so only 130 MiB of its 144 could be stored. The rest of the load then used that up.
At the end, the three full servers held 582 to 604 MiB of packs and at most 5 MiB of garbage, so the vacuum was not at fault.

All of an actor's packs prefer the same three servers, and the first save had left the fourth alone.

| option | verdict |
|---|---|
| Always put on the servers with the most room | Wakes would lose their local copies, and repair would move every pack back. Not built. |
| Refuse small saves while a large one waits | One actor that cannot fit would then stop all the others. Not built. |
| For two minutes after the store was full, go round a server if another has clearly more room | Built ([the patch](full-store/spread-by-room.patch)), and dropped. |

The patch did even the room out, and `tight` passed five times with it. The sixth run failed all the same. There the reboot needed 528 MiB, and once the first actor was saved,
all four servers together never had more than 515. So that workload can ask for more than the deletions free, and then no placement passes it.
`full-machine`, whose servers share one disk, failed 5 times of 8 with the patch. It also fails without it ([verify.md](verify.md#a-review-of-the-tenth-checks-changed-tests)),
but we could not show that the patch made it no worse. **The uneven use of room is therefore not mended.**
The extra cleaning above does not help here, since new files leave no replaced pages, and the patch has not been tried with it.
[docs/full-store.md](../docs/full-store.md#what-an-operator-sees) says how much room is needed.

## A copy whose put failed

Repair counted any copy that read back. But SeaweedFS adds a pack to its index in RAM before it writes and syncs the row on disk. If either fails, the put fails and the copy
is served until the next restart. `TestACopyWhosePutFailedIsNotCounted` makes the index file immutable. On the old code it ended with two synced copies in each of its three cases.

- **Believing our own put's error** mends only one case. The failed put may have been that of a node's save, or of a repairing node that has died.
- **Listing the volume,** which syncs it, is cheap. But SeaweedFS ignores an error of that sync.
- **Putting the same bytes again,** before repair deletes a surplus copy, is what we chose. The server stores nothing new, syncs both files, and refuses if the volume has had an error.
  Moving a pack now costs seven transfers, where it cost five. Scrubbing a pack that is in place costs no more than before.

Our first test passed on the old code. The repairer had also reopened the broken volume, which dropped the unsynced copy, and had then made the third copy again. The test now gives that job to a node that does not get to it.

One case remains: if a sync fails and the server is restarted without its machine, the kernel may still serve the row that it did not write, and report no error.

## Puts that overran the reserve

`TestPutsLeaveTheReserve` later failed once: the puts had left 5 MB of a reserve of 64 MiB, and a segment of the catalog then did not fit.
A client that had just measured could spend all the room that it saw, on several puts at once. Fifteen other pairs of a client and a server saw the same room,
and no measurement shows a put that is still on its way. Now a client that goes beyond its share has one put at a time on that server, and measures before each.
`TestBeyondItsShareAClientHasOnePutAtATime` fails without that. It slows saves only when the room is under sixteen times what a node has in flight. We did not measure by how much.
