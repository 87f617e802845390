# A second reading of the tests that changed after 2e0e3233

2027-01-08. Status: a record.

About 110 existing files of tests, checkers, scripts and planted bugs were changed or deleted, while the known ways to lose data were being fixed.
A model that wrote none of those changes read every difference. Most are as strict as before, or as strict about a promise that was changed on purpose.
Three had lost coverage, and one of those hid a bug. The disks in RAM also made the fault scenarios easier, so those are back on the real disk.

    git diff --diff-filter=MD 2e0e3233 HEAD -- '*_test.go' test internal/lab mk/test.mk

This is a reading. The planted bugs were not played again, and only the tests that were put back were run.

## Coverage that was lost

| test | what was lost | outcome |
|---|---|---|
| `TestNoClusterIsFoundedOnARegistryThatWaitsForItsRebuild`, and `second_cluster_test.go` | The new test's join file names every server. The old ones had servers that only announce their data, or only their list. | Put back as `TestNoClusterIsFoundedWhileAnythingTellsOfTheFirst`. It failed: [NEW-802](bugs/NEW-802.md). |
| `TestADownloadNeverMixesTwoUploads` | It moved to a file with a hard link, and left out the plain file, which is now renamed over. | It has both cases, and passes. |
| `TestAnAnswerStaysUnreadThoughTheGuestGoesOnSending` | It was deleted with the guesses. Today's sentry keeps the bytes, but an older one is not waited for once its connection has been reset. | Not put back: adapted, it fails, and the code means that. It relies on an older sentry to keep such bytes. By patch 0220, one that was saved while the connection was open may not. The guest would then get an error, and no clean end. |

## The queue, and its disks in RAM

| what | verdict |
|---|---|
| Which tests run | All that ran, with the race detector on the same packages. The queue also fails a test that did not run, and its timeout is shorter. |
| Seeds, loads, faults and limits of the scenarios | Unchanged. No scenario now waits because the host steals time, which is stricter. |
| `full-small-machine` | Its check under load is back, as an expected failure. The check at rest still follows it. |
| Power cuts, and full disks | As strict. They mount images of their own, and so do not depend on the disk below. |
| Bounds on memory | As strict: the disk holds ext4, so files' pages are still cache. On cgroup v2 a loop device may charge its pages to the writer, which would be harder. That was not run. |
| **The fault scenarios, and the test of a deadlock under a hard limit** | **Easier in RAM.** A sync costs nothing, so saves and the registry's writes are shorter, and every deadline is easier to keep. Eight scenarios used to share one real disk. Both now keep that disk. Other tests with faults and deadlines, such as those of `test/scripts`, stay in RAM, and are easier in that way. |
| `-parallel` of 4, and a process for each long test | Fewer tests share one cluster at a time, so that cluster has less load by accident. No test asked for it. |
| `build/python.tar` | As strict. We looked for each use of Node, git and `/usr`, and those guests ask for the whole tree. |
| The starved scenarios, which are new | A wrong result fails them. A round's error is excused as a whole if any part of it is a timeout, but the history is still judged. A run with too few faults was excused for a while, and no longer is. |

## Promises that changed

| promise | tests | verdict |
|---|---|---|
| Unread bytes are in the checkpoint | `router/unread_test.go`, `relay_end_test.go`, `network/unread_test.go`, `calls_test.go` | They pinned waits that are gone. `test/unread_test.go` checks the bytes themselves on real guests, which is stricter. |
| A stream that is cut ends with a reset | `TestARestoreEndsOutsideConnections` | As strict about the new rule. |
| A sync makes an answer durable | `awkward` has `ignore_sync` | That keeps its steps unsaved, as they were. No other guest of a fault test syncs, so none has become safer by accident. |
| A name that is taken is a conflict | `fork_test.go`, `fork_kill_test.go`, `router/fork_test.go`, `check/load.py` | Each repeat now has its key, and a new key must get 409. |
| A token ends with its actor | `tokens_test.go` | As strict. Each forbidden call now has a body that it takes, so a 400 cannot hide a missing check. |
| A node founds no cluster | `shared_store_test.go`, `used_stores_test.go`, `deployed_*.py`, `rebuild_test.go` | As strict, but for the first table. The cases of a moved or retired server tested a guard that is gone. `deployed_old_list.py` still rebuilds from an old list. |
| A guest that keeps exiting | `doomed_test.go`, `ownership_test.go` | The old test was an expected failure that counted ids. The new one allows three rollbacks, and then no lost answer. It sets the probation's length by hand. |
| Late output is kept | `late_output_test.go` | The old test was an expected failure. A plain `exec` still does not print that output, but must say where it is. |
| A form cannot carry some names | `inside.test.mjs` | Three names that a batch used to write are now refused. They must still be written alone. |
| One fast clock stops no sandbox | `early_pause_test.go` | An expected failure went, and `fast_clock_test.go` came. With two fast clocks the old case is still reached, and no test now says that it is wrong. |
| A late request spares a newer actor | `series_test.go`, `front/faults_test.go`, `codec_test.go` | Stricter: it now holds for any client, and for forks. |
| A build can be fetched from the store | `upgrade_test.go` | A lost build is now taken from the store too, so the refusal is still reached. |

## Changes that followed failures of the whole suite

We read these up to commit acab2ad2, and ran none of them.

| change | verdict |
|---|---|
| **`crash-in-move` may arrange its crash at a fill** (366ece60) | As strict about wrong results: the crash points, the seed and the checker are the same, and the audit covers the new canary. **Less strict about fills.** Four in the whole cluster now do, where the restarted node had to finish two to four itself. So a node that fills nothing under load after a restart would pass, and that crash may come with the load suspended. Four for each node would be the same demand, without the chance, and it now asks for that. `torpor verify` still makes the old one. |
| The busy guest of arranged moves has no ballast | It makes a stalled set-up work. The node then dies with less unsaved memory, and still with requests in progress. |
| A starved run whose first fault never came plays it without the neighbour | Stricter than the excuse that it replaces. Those faults are then not starved. |
| The scenarios run by themselves, on the real disk | That is how they ran at 2e0e3233, so it is as strict. |
| Other tests start only while 30% of the processors is idle | It takes away load that no test asked for. Such load has found bugs, and only the starved scenarios now stand for it. |
| The power cuts of four nodes claim four cores | Their limits and cuts are the same. A start on 0.8 cores took 20 s, and 16 s at 2e0e3233 on a quieter machine. That is not explained. |
| The registry's segments are 8 MiB, and not 16 (dcd66a3d) | It changes the product, and leaves `full-small-machine` as it was. That scenario's store gains 72 MiB and had lost 40 MB, so NEW-61 may show less often without being fixed. A member lasts half as long on a full disk. By reading, an older member's larger segments are still accepted. |
| `TestACallIsInUseUntilItsAnswerIsAcknowledged` reads a little while it waits | It is a new test, and its check is the same. |
| **`ladder`'s pairs have 80 MiB of ballast, and had 128** (e97b5a44). Another model read this and the next, and ran neither. | As strict about wrong results: the faults, their load, the seed, the 90 s and the four demands are the same, and the pairs are still audited. **It changes a workload after a failure,** but only that which comes after the faults, to reach the compressed rung. Nothing now demands that a guest of 128 MiB of ballast ever wakes from there. The guests were not measured at 2e0e3233, so a growth of the product's own memory is not ruled out as the cause. The light guests' limit on memory also went from 256 to 512 MiB, which `KNO-12.md` does not say. Those have no ballast, so it should change nothing. |
| A change waits for the mark that its node believes (c539b98e, [NEW-881](bugs/NEW-881.md)) | It adds a test, and changes none. By reading, the old code fails that test, and the new code confirms only less. `putInterim` also believes a mark as it reads it, but a node on a folder or a bucket has no interim writer. |

## The rest

- **Stricter:** `lost_refusal_test.go`, `format_test.go`, `openapi_test.go`, `redirect_test.go`, `reboot_test.go`, `authentic_test.go`, `upload_test.go`, `version_test.go` and `waiting.pml`.
- **The checker** only sorts lateness from wrong results. Both still fail every scenario but the starved ones.
- **Planted bugs:** three were fitted to changed lines, with the same faults, and three are new.
- **`make check-promises`** has the same rounds and more rules. Its rounds are dealt to four clusters, so no cluster lives through all of them, but a round that is left out now fails the run.
- **`requestpath/truncation_test.go`** now waits for its guest to have read, where it gave it 1.5 s. It wants the same bytes and the same end, and no longer bounds that time.
- **`footprint_test.go`** leaves out only the loop device that is the job's own disk.
- **`layering_test.go`** lets three groups import `support/textfile`.
- The others follow a new name, argument or helper.

# The tests that changed after d2626a80

Another model, which wrote none of these changes, read every difference. No test was removed. One is looser, with the promise that it tests.

| test | change | as strict? |
|---|---|---|
| `attack/bystander_test.go`, after a failure ([NEW-991](bugs/NEW-991.md)) | It counts each socket once, by its fullest row. | Yes. Only rows with the inode of one of the node's descriptors count, so no two sockets share a key. The limit, load and timing are the same. The failing 162 MiB was not itself reproduced: the most was 122. |
| `TestSecrets` | Node is stopped before its memory is searched, and uses its own WebSocket if it has one. One case is new. | Yes. The search still has to find the canary. |
| The marks of NEW-545 and NEW-621 | They are gone, and the tests' bodies are the same. | Stricter. |
| The mark of NEW-126 | The test now hands one node's claim to the other itself. | Yes, with `TestFullServersKeepTheirGarbageForASaveThatWaitsOnAnotherNode`, which has a registry and real servers. Neither has a real node, so they would miss a daemon that never shared its claims. A bucket still has the bug, as a stated limit. |
| The mark of NEW-341 | Its test was deleted for a while, and is back with its mark. | Yes. The bug is open. |
| `TestNoRouterReadsTheRegistryForACallToAHeldActor` | No holding is doubted for an hour. | **No.** With the real 5 s, a router does read the registry beside a call to a held actor. Promise 316 names that, and `TestOneDeliveryEndsTheReadsForAHeldActor` was then added for the new rule. |
| `repair/copies_test.go`, `unsynced_test.go` and `two_clusters_test.go` | They follow the new scrubbers. Two make their packs seem untagged, which leads to a whole repair. | Yes. We planted their three bugs again, and each was caught. |
| `test/planted` | Five bugs follow their code. | Yes. `damaged-save-is-tried-for-ever` now takes out one more condition, and its own test still catches it. |
| `log_seal.pml` and `log_change.pml` | The larger searches and the two lost bugs are back, and a new bug breaks `sealEnds`. | Stricter. Three entries are searched only with three keepers and two anchors, or for recovery. |
| Rule W14 of `check.sh` | It judges stalls of under two fifths of a lease. | As strict about the new rule. Its stalls of 2 s still count, since its lease is 9 s. |
| `TestADetachedCommandCanKeepItsActorAwake`, `TestReshapeLeavesNoDataBehind`, the SDK's calls that get 501, and the dashboard's status | They follow features that are new. | As strict about the new rules. |
| `registry/server/space_test.go`, after `full-small-machine` failed (7bed0365) | The disk is filled once a member has its first spare segment, since the second now comes later. | Yes, and the member has less room. That scenario is unchanged, but its store gains 54 MiB, so NEW-61 may show less often without being fixed. A member again lasts half as long on a full disk. |
| `storecheck/scope_test.go` and `store_retire_test.go` | A missing pack always fails a retirement, and one that would stop all saves must wait. | Stricter. |
| `schedule/storms_test.go`, after the starved `crash-in-move` failed | It has two more tests. The mend is in the product, and the scenario is unchanged. | Yes. |
| `layering_test.go` | The daemon may import `admin/storecheck`. | Looser, by design. |
| The others | They follow new names and arguments, or have more cases. All of `service/upkeep`'s tests are new. | Yes. |

## Files that no earlier reading names

A model that wrote none of these changes read them against 2e0e3233.

| file | verdict |
|---|---|
| `faults/cores_test.go`, which is gone | Stricter. It ran fewer scenarios at once when the host stole time. |
| `starvation_test.go`, `starved_guest_test.go` | As strict. Their helpers moved to `test/rig`, with the same weight and processors. |
| `model/model_test.go` | As strict. The same two checks became functions. The hash table starts smaller, and a search that is not complete still fails. |
| `fleet/fleet.go`, `fleet/faults.go` | As strict. The old faults strike the same nodes, and five are new. Of `fleet.go` we read only the lines that went, which were set-up. |
| `share_test.go` | It lost a known bug's mark, and keeps its bound. It now compares two tenants, where it compared two tokens for prefixes. |

## Sweeps, keepalives, raw sockets and the bucket

A model that wrote none of these changes read them against af1b5d9d. It ran none for this reading.

| test | verdict |
|---|---|
| `TestASweepReadsLongStretchesAndAppliesPatches` | As strict. It has the same seed, data and checks. Fake time only keeps a loaded machine from running out the sweep's timeout. |
| `TestASweepDoesNotWaitForPatches` | As strict. The patches are still held back until 100 pages have come, so a sweep that waits for them still never ends. |
| `TestKeepalivesAreNoTraffic` | A little looser. Any 100 ms of quiet in a minute now passes, where the first 100 ms had to be quiet. It catches a count of every keepalive, but not of the first few, and a stall could hide a count of only their answers. The check of the clock is new. |
| `test/attack`, `whisper` | Stricter. The same ping must still be sent, and three more kinds of raw socket are tried. The two packet sockets may be refused, and then prove only that. |
| `test/containers`, the bucket | Stricter. An exit now closes the second file, and the first is written as before. The mark of PRV-3 covers only the new bound on time, so wrong contents still fail. |

## The scheduler, yielding, sweeps, FUSE and keepalives

[Another entry](breaking-grants.md#the-changed-tests) has those verdicts.

## Lone routers, rebases, shared memory and the recorder

A model that wrote none of these changes read them at 7bfd0d94, against 5789cb80. It ran none, so each word on chance is from reading.

| test | was the old one wrong? | as strict? | can it fail by chance? |
|---|---|---|---|
| `registry_rebuild_test.go` ([CHC-12](bugs/CHC-12.md)) | Yes. Its scene held only if a writer ended within a second. | Yes. The wrapper defeats one type assertion, that of `tendServers`. | No longer in that way. |
| `TestBenchCapsTheStore` | Yes. It counted six files that nobody reads. | Its bound is 8% lower, and is what a request must read: 3,695,944 bytes. | Not by this bound. It also implies the `Demand` above 1, which needs 2.7 MB. |
| `TestSpilledPagesLeaveRoomForTheStore` | Outdated. Its pages of ones now compress, and would not spill. | Stricter. Its pages differ, so most misplaced ones show. | No. |
| `TestAnOlderGoClientMayRepeatItsOwnFork`, which is gone | **No.** It went with the header that it tested. | The promise is gone, as the changelog says. No manual had the header. [NEW-751](bugs/NEW-751.md) still tells of it. | It is gone. |
| `TestAClusterRollsToTheNextFormatUnderLoad` | No. It was widened. | Each check, the order and the seed are kept, and nodes' routers have two thirds of their load. A lone router must answer even in a kill, which is stricter. | A little more than before: see below. |
| `TestLongCommandsOutlastARollToTheNextFormat` | No. It was widened. | Both old phases are kept, and the switch has a third. The new check of a refused switch takes any status but 200, so it does not show the reason. | Yes: see below. |
| The two `started` of `rebase_test.go` | Yes. An answer waits only 10 s for the start. | Together, yes. The first allows only that one problem, and the second must still see `started`. | No. |
| `TestACheckpointThatIsDueWaitsForAShortBody` | Yes. A node may cut after 250 ms. | Yes for a cut that comes too soon. It forgives some late cuts that leave work unsaved, but not 100 in a row. | No. Its clock starts before the node's, so a node that waits cannot fail it. |
| `TestAFullNodeTurnsOnlySomeWakesAway` | Outdated. In bytes, each wake was now small enough for a pass. | Yes. The ratios and verdicts are the same, and one case is new. | No. It has no real clock. |
| KB-28's callers | Outdated. Only a guest with a call open is now lowered. | Yes for KB-28, which is about callers. The life cycle's test also checks a guest with no call. | Only if a step takes a minute. |
| The replay without rungs | The test is unchanged. The model did what those runs' nodes could not. | Yes for what it compares. **No real run checks the simulator as it runs by default.** | No. Its time is virtual. |
| `TestANodeHoldsCommonMemoryOnceForEachOwner` | Yes, in both races. | Yes. The bounds are the same, and one file for both tenants or one for each guest still fails. | Unlikely. It polls for each result. |
| `test/promises/check` | The round `replace-routers` was. `torpor up` gives each process a group in its own session, so the kernel's SIGHUP fits. | Without `--wide`, yes: the same rounds, dealing and routers. With it there are two gaps: see below. | It is not in the suite. |

### Two gaps of `--wide`

- **The clause "left the template" can judge nothing.** `until` is the start of any other reboot of the actor with an unknown outcome, even an earlier one whose repeat was answered.
  So after a kill has cut one attempt, no later rebase of that actor is judged, which is the usual course of `kill-nodes-in-rebases`. The records' 39 rebases are thus an upper bound on those judged.
- A lone router that outlives a rebuild keeps its `may_end`, so its later death would pass unseen. In the recorded rebuilds, both stopped and were started again.

### What still depends on speed, likeliest first

1. `TestAHundredthsActorsAreRightAfterTheirNodesChangeSize`. Its second `setup` restarts the first server, while `checkClock` and `createTemplate` on other machines call that once. The fault is the benchmark's.
2. Both rolls want `upgrade finish` to succeed at the first try, for which each process has 2 s to say its format. That is old, but two nodes must now also name the routers in 2 s, and the SDK's roll has three times the sandboxes.
3. The rebases of `test/backup` share a node, which has two trials at once and refuses after a minute's wait.
4. `TestANodeWithFreeWorkersAndNoFreeCoreDeclines` has 58 s for its 26 actors, if the pace that it goes by was read during a boot. Otherwise it has four minutes.
5. The example of the Python package's README retries each call for the default of 60 s.

We read the new tests of the clients, lone routers, the image, rebases and loans for this. We did not read the clients' own code, or the new unit tests of `policy`, `registry`, `checkpoint` and `mcpserver`.
