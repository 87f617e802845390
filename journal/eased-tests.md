# The tests that had been eased, or that fail by chance

2027-01-09. Status: a record.

A model audited the commits from 2e0e3233 to f4491082. It found 21 tests and rules that had been eased (KE-34 to KE-54), and 17 that had failed or could fail by chance (KE-55 to KE-71).
An old form is put back beside the new one. If it fails, or rests on chance, only the assertion at stake is marked as a known bug.

    sudo make test TESTS='-run Unaided ./test/faults'
    sudo make test-strict

All runs were on one machine of 32 cores, which other work kept at a load of 30 to 240. Each scenario was confined to four of those cores.
The last column is by a model that wrote none of these changes, and rests on reading. An old assertion that is now only logged, or runs only in `make test-strict`, does not count as strict.

| id | what was done | every run | the second reader's verdict |
|---|---|---|---|
| KE-34 | `TestUnaidedScenarios/crash-in-move` is the old form: no thinkers, and one crowd in the audit. It leaves out the crash at a lowering, which was never eased. The wait for each crash is marked ([KE-34](bugs/KE-34.md)), and lateness is marked as NEW-690. | 2 of 2 passed, in 285 and 201 s, and each crash came in time. | **Partly.** The workload is the old one, without its first crash. But a crash that never comes, a hang and a late save are only logged, and each used to fail. |
| KE-35 | `fragile_test.go` has the old tests, but with no periodic saves. `make test-strict` now runs them with those saves, as they were. A save can still hold the order to exit ([KB-1](bugs/KB-1.md)), so `make test` does not. | The strict form passed once. | **Partly.** The steps and assertions are the old ones. Only `make test-strict` has the periodic saves, which are what met the bug. |
| KE-36 | `TestAKeeperTakesLargeLogsOnAFullDisk` has the old entries of 100,000 bytes. It fails, and is marked ([KE-36](bugs/KE-36.md)). **Not done:** the scenario's disk is not sized by the room for packs. | The bug showed in 9 of 9. | **Not.** The old entries are back, but their refusal fails nothing, and ends the workload early. The scenario is unchanged. |
| KE-37 | **Not undone.** A timeout still ends a starved run's faults, as a marked failure of NEW-690. No test starves the disk, and `test/scripts` keeps its disks in RAM. | None. | **Not.** |
| KE-38 | The link fails one call in seven throughout, but for the two checks of the store. | 4 of 4 passed. | **As strict,** but for the two checks of the store, in which the old test was wrong. |
| KE-39 | It had been undone already: only 200 or `interrupted` passes. | None. | **As strict,** but for `interrupted`, which the old test was wrong to refuse. |
| KE-40 | **The product is fixed** ([KE-40](bugs/KE-40.md)), and the setting is gone. Two tests that demanded the read ahead are replaced. | The new test failed without the fix. With it, 18 of 18 passed. | **As strict,** with the product's own settings. Of the two replacements, one keeps its count of one read, and the other allows none where it demanded one. |
| KE-41 | It is KD-9, and goes with that bug. | None. | **As strict.** The test is back, with no mark. Its guest sends for four of the node's looks, and the answer must count as unread throughout. |
| KE-42 | The case of two prefixes is back in `test/share_test.go`, marked as KB-42. | See that bug. | **Not.** The old case is played, but its failure is only logged. |
| KE-43 | 3 rounds, 40 seeds, a save every 250 ms and 100 refused reads are back in `make test`. `--hurry` is on every start of `test/upgrade` in `make test-strict`. | The catalog's passed 2 of 2, the seeds 3 of 3, the upkeep's 2 of 2, and the bucket's once, in 144 s. The hurried upgrade passed once, from format 7 only. | **Partly.** The four numbers are the old ones, and the catalog meets its three old faults in another order. `make test` still lacks `--hurry`. |
| KE-44 | `scarce_test.go` has the real probation, with much RAM and with little, and an old build's guest with little. It runs on real time, and judges a life only if it was shorter than its probation. The two tests of idle work need a guest that stays awake, and keep their RAM. | 18 of 18 passed. A first draft's guests lived for under a second, and so rightly outlived each probation. | **Partly.** Nothing demands that any life was on probation, so a slow run can judge none. Idle work is not tried with little RAM. |
| KE-45 | The unaided scenario of KE-34 arranges nothing, and only the restarted node's fills can end its wait. | See KE-34. | **Partly.** The crash is the old one, but a node that fills nothing is only logged. |
| KE-46 | `TestUnaidedScenarios/ladder` has pairs of 128 MiB, and damages no image. Its wait for the rungs is marked ([KE-46](bugs/KE-46.md)). **Not done:** the guests were not measured at 2e0e3233. | 2 of 2 passed, in 127 and 167 s, and each had a wake from every rung. | **Partly.** The ballast is the old one. No image is damaged beside it, and a rung with no wake is only logged. |
| KE-47 | The round `kill-loaded-node-under-idle-work` plays it under the load too. | One run: the rule held for 5 lost ticks. | **As strict.** The same round meets the load again. A loaded node that wakes none of its guests adds no case to the rule. |
| KE-48 | The round `silent-nodes-under-load` has `silent-node-is-not-given-up-too-early` judge three silences under the load. **Not done:** no long run has counted wrong verdicts, and W14 and the sleeper's test are unchanged. | One run: the rule held. | **Partly.** A verdict before two fifths of a lease is now judged under load. Nothing else has changed. |
| KE-49 | **Not undone.** No run has had all rounds on one cluster, and the cause of the growth is not known. | None. | **Not.** |
| KE-50 | **The product is fixed** ([KB-19](bugs/KB-19.md)). The case of two fast clocks is in `internal/service/timer/fast_clock_test.go`, with no mark. | It fails without the fix, by the review in that entry. | **As strict** for clocks that are set forward while their nodes run, though the step is pretended. A step while they are down looks like an outage, and has no test. |
| KE-51 | **The product is fixed** ([KE-51](bugs/KE-51.md)). `TestAGivenFaultIsOvertaken` holds a known page, for which eight threads wait. That entry says why the twentieth fault was the wrong one to hold. | 20 of 20 passed on two processors. | **As strict** in its result: a stall fails it, and it wants a whole heap read meanwhile. It waits longer than the old 10 s. |
| KE-52 | **Not undone.** It needs a real run on several machines, and we had one machine. | None. | **Not.** |
| KE-53 | `TestWithLogs` plays 58 of the router's fault tests again with real keepers. There a fence is a lost lease, a seal and a reaping. It leaves out the tests that stall the catalog, most that look for a hold in the record, and those of stops, drains and overdue saves. `make test-strict` gives a client's last bytes the old 1.5 s. | Its first three drafts hung by faults of the rig. The fourth failed 1 of 6, since the rig did not repeat a reaping that met a change of log. The fifth failed 1 of 9: an old build's test waited in vain for a hold in the record. Without that test, 3 of 3 passed. It is back: see below. The strict last bytes passed once. | **Partly.** The tests that run with logs keep all their assertions, but others run only without. `make test` gives the last bytes more than 1.5 s. |
| KE-54 | **Not undone.** The strict forms still run only in `make test-strict` and `check.sh`. | No whole run. | **Not.** |
| KE-55 | The product has since been changed ([DR-3](bugs/DR-3.md)), and the old form is back under KE-34. | See KE-34 and KE-57. | **Partly,** as KE-34. The old form is not played starved, which is how it failed. |
| KE-56 | Nothing. The test was wrong, and a second reader had agreed with its mend. | None. | **As strict,** by that earlier reading. It was not compared again. |
| KE-57 | Nothing beyond DR-3, whose runs do not show that it fails less often. It may still fail. | The plain scenario passed once, in 222 s. | **Partly,** as KE-34. Its failures by chance are not shown to be over. |
| KE-58 | Its cause is NEW-61, and it goes with that bug. | None. | **Not,** as KE-36. NEW-61 is open. |
| KE-59 | Nothing beyond DR-3. | See KE-46. | **Partly,** as KE-46. Its failures by chance are not shown to be over. |
| KE-60 | The product had been fixed already ([KD-33](bugs/KD-33.md)). | None. | It was not eased. The likely cause is fixed, and has its own test. |
| KE-61 | **Nothing.** Why a start costs more than it did is still not known. | None. | **Not.** The scripts still claim four cores. |
| KE-62 | It did not fail, so no cause was found. It was not tried on one core. | See KE-43. | **As strict,** as in KE-43. It may still fail by chance. |
| KE-63 | It is KB-27, a bug of the product. | None. | It was not eased. The bug is open. |
| KE-64 | It is KB-27, a bug of the product. | None. | It was not eased. The bug is open. |
| KE-65 | It is KB-53. The rule timed a guest's start as if it were a wake. | The round has a saved actor too: see [KB-53](bugs/KB-53.md). | **As strict,** now that a cap on the counted start is undone. The bug is open. |
| KE-66 | It is KB-54, a bug of the product. | None. | It was not eased. The bug has a fix and a test, but its entry records no run of the rule. |
| KE-67 | It is KB-51, a bug of the product. | None. | It was not eased. The bug is open. |
| KE-68 | It is KB-52, a bug of the product. | None. | It was not eased. The bug is open. |
| KE-69 | The rule had been replaced already ([KE-69](bugs/KE-69.md)). | See that entry. | **As strict,** but for what a rewind undid, by the review in that entry. It was not compared again. |
| KE-70 | `TestAForgedCopyIsNotSpreadOverRottenTrueOnes` makes another pass only if a server was silent in the last, and then wants the same result. **The other four are unchanged.** | That test passed 10 of 10, and no server was silent. The member's test took 46 s of its 300. | **As strict** in its result, and a pass with a silent server was wrongly judged. The other four may still fail by chance. |
| KE-71 | It had been done already for all but KNO-1 ([KE-71](bugs/KE-71.md)). | See that entry. | **Partly.** KNO-1's test still hides any fault. |

## Why an old build's test failed with logs

After a cut, the node both marks the guest's further work and commits the checkpoint. The mark usually comes first, and the commit then carries it into the record.
If the upload ends first, the mark follows the commit, and goes only to the log. The rig added the log's epoch and seq to a record, but not its mark. It now adds that too.

| a probe that reads the record after 2 or 3 s, and then fences the actor | runs | the rig showed no mark | the fence counted a rollback |
|---|---|---|---|
| the old rig | 72 | 1 | 72 |
| the old rig, with 30 ms added to each look at the guest, so that the upload wins | 8 | 8 | 8 |
| the new rig, with that delay | 8 | 0 | 8 |

So the product was right. `TestWorkWithNoHoldIsMarkedThoughNobodyLooks` now runs with logs too. Its mark always follows the commit, so it needs this part of the rig every time.

## A second failure with logs

At a load of over 400, `ARepeatWaitsForTheSyncInTheMiddleOfTheFirstAnswer` failed once. That was the product: see [RWT-3](bugs/RWT-3.md).
Any test there that waits for a refusal can still fail if the machine stalls for about 400 ms at its deadline.
Under the race detector, 5 of 6 whole runs passed before that fix, and 8 of 8 after it.

## The tests that lost lines after f4491082

A model that wrote none of them read each of these files' changes, up to 012bf562.

| file | what went | verdict |
|---|---|---|
| `internal/lint/known_bugs_test.go` | It reads the README, in place of `docs/known-issues.md`. | **Weaker, and put back.** A row that named no test passed. It also checks that each named test exists. |
| `test/promises/promises.md` | Rows were reworded. | **As strict.** No row is gone, and each changed one says as much or more. Row 316 named a test that is gone, and now names its successor. |
| `test/planted/bugs.go` | Bugs follow the code, and three name other tests. | **As strict** for the suite: each breaks the same step. Two of the three are now caught by the policy's tests, and no longer through a node ([SUI-2](bugs/SUI-2.md)). |
| `internal/router/reading_test.go` | Two tests that demanded a read ahead. | **Stricter.** That read broke promise 316. One keeps its count of one read, and the other allows none. |
| `test/queue/needs.txt` | Rows of tests that did not exist, and of one that was renamed. | It has no assertions. |
| `test/model/catalog_test.go` | Only spaces. | **Stricter,** by two guards. |
| `test/model/log_record.pml` | A commit was one step, and is two. | **Stricter.** The checks are the same, and more orders are tried. |
| `test/faults/starved_test.go` | Its judging moved into a function. | **As strict.** |
| `internal/lab/verify/faults/scenarios.go` | The counts of fenced output are read after the canary's return. `Calm` goes by the rounds. | **As strict** in what must be counted, though the counts may come later. A scenario with any fault must still strike. |
| `internal/sandbox/gvisor/oom_test.go` | The mark of NEW-260. | **Stricter.** |
| `test/reclaim_deadlock_test.go` | Its body moved into a function. | **As strict,** and it has a harder case. The first test is still marked as a whole. |
| `internal/gateway/listener/pipeline_test.go` | The mark of NEW-230, and a request that could pass an earlier one. | **Stricter.** It demands their order. |
| `test/starved_guest_test.go`, `test/scripts/scripts_test.go` | Marks of whole tests. | **Stricter.** Their set-up must now pass. |
| `test/promises/check/holders.py` | The round has a second actor, and a loaded twin. | **Stricter.** The old actor is struck and judged as before. |
| `test/durable/idle_work_test.go`, `test/agent/ssh_test.go` | Their steps moved into functions. | **As strict,** with more cases. |
| `internal/auth/vault/vault_test.go` | It follows `Fill`, which now returns the secrets. | **As strict,** with two more cases. |
| `internal/policy/schedule/storms_test.go` | A test that demanded [KD-57](bugs/KD-57.md). | **Stricter.** It wants the exact order of sixteen wakes. |
| `internal/service/timer/fast_clock_test.go` | Its table has another column. | **Stricter,** by one case. |

## Tests that a busy machine could have broken

The same model read each marked test, and the newer system tests. None of these had been seen to fail in CI, and no assertion has changed.

| test | what it rested on | what it does now |
|---|---|---|
| `TestAGetIsRightWhileTheHolderIsSilent` | That SIGSTOP takes effect within 300 ms. | It waits until every thread has stopped. |
| `TestActorsExpireWhileANodeStops` | That a refusal after 1 s means that the slow request has begun. If it had not, the node would stop at once, and the cleanup's kill would fail. | It waits for the guest to say so. |
| `TestUsageIsCountedUpToARebootAndADeletion` | That no other test's actor takes its worker. With pauses between its steps we counted three wakes, where it wants two. | It has its own cluster. |
| `TestARequestThatIsOpenAtASnapshotIsUndoneInPartByARewind` | Its template's fixed name, so it could not be repeated. | Each run has its own name. |

One risk is left, by reading. [NEW-61](bugs/NEW-61.md) refuses saves, but `full-small-machine` marks only its refusals and `torpor ready`.
If that bug held up the canary's saves, or another save past its deadline, the test would fail. Marking those would ease it, so we did not.

The queue now runs at most four scenarios with large guests at once, as it did at f4491082. It had run six since `TestUnaidedScenarios` came. [CHC-6](bugs/CHC-6.md) has the failure that led to this.
