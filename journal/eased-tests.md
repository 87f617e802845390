# The tests that had been eased, or that fail by chance

2027-01-09. Status: a record.

A model audited the commits from 2e0e3233 to f4491082. It found 21 tests and rules that had been eased (KE-34 to KE-54), and 17 that had failed or could fail by chance (KE-55 to KE-71).
An old form is put back beside the new one. If it fails, or rests on chance, only the assertion at stake is marked as a known bug.

    sudo make test TESTS='-run Unaided ./test/faults'
    sudo make test-strict

All runs were on one machine of 32 cores, which other work kept at a load of 30 to 240. Each scenario was confined to four of those cores.
The last column is for somebody who wrote none of these changes.

| id | what was done | every run | the second reader's verdict |
|---|---|---|---|
| KE-34 | `TestUnaidedScenarios/crash-in-move` is the old form: no thinkers, and one crowd in the audit. It leaves out the crash at a lowering, which was never eased. The wait for each crash is marked ([KE-34](bugs/KE-34.md)), and lateness is marked as NEW-690. | 2 of 2 passed, in 285 and 201 s, and each crash came in time. | |
| KE-35 | `fragile_test.go` has the old tests, but with no periodic saves. `make test-strict` now runs them with those saves, as they were. A save can still hold the order to exit ([KB-1](bugs/KB-1.md)), so `make test` does not. | The strict form passed once. | |
| KE-36 | `TestAKeeperTakesLargeLogsOnAFullDisk` has the old entries of 100,000 bytes. It fails, and is marked ([KE-36](bugs/KE-36.md)). **Not done:** the scenario's disk is not sized by the room for packs. | The bug showed in 9 of 9. | |
| KE-37 | **Not undone.** A timeout still ends a starved run's faults, as a marked failure of NEW-690. No test starves the disk, and `test/scripts` keeps its disks in RAM. | None. | |
| KE-38 | The link fails one call in seven throughout, but for the two checks of the store. | 4 of 4 passed. | |
| KE-39 | It had been undone already: only 200 or `interrupted` passes. | None. | |
| KE-40 | **The product is fixed** ([KE-40](bugs/KE-40.md)), and the setting is gone. Two tests that demanded the read ahead are replaced. | The new test failed without the fix. With it, 18 of 18 passed. | |
| KE-41 | It is KD-9, and goes with that bug. | None. | |
| KE-42 | The case of two prefixes is back in `test/share_test.go`, marked as KB-42. | See that bug. | |
| KE-43 | 3 rounds, 40 seeds, a save every 250 ms and 100 refused reads are back in `make test`. `--hurry` is on every start of `test/upgrade` in `make test-strict`. | The catalog's passed 2 of 2, the seeds 3 of 3, the upkeep's 2 of 2, and the bucket's once, in 144 s. The hurried upgrade passed once, from format 7 only. | |
| KE-44 | `scarce_test.go` has the real probation, with much RAM and with little, and an old build's guest with little. It runs on real time, and judges a life only if it was shorter than its probation. The two tests of idle work need a guest that stays awake, and keep their RAM. | 18 of 18 passed. A first draft's guests lived for under a second, and so rightly outlived each probation. | |
| KE-45 | The unaided scenario of KE-34 arranges nothing, and only the restarted node's fills can end its wait. | See KE-34. | |
| KE-46 | `TestUnaidedScenarios/ladder` has pairs of 128 MiB, and damages no image. Its wait for the rungs is marked ([KE-46](bugs/KE-46.md)). **Not done:** the guests were not measured at 2e0e3233. | 2 of 2 passed, in 127 and 167 s, and each had a wake from every rung. | |
| KE-47 | The round `kill-loaded-node-under-idle-work` plays it under the load too. | One run: the rule held for 5 lost ticks. | |
| KE-48 | The round `silent-nodes-under-load` has `silent-node-is-not-given-up-too-early` judge three silences under the load. **Not done:** no long run has counted wrong verdicts, and W14 and the sleeper's test are unchanged. | One run: the rule held. | |
| KE-49 | **Not undone.** No run has had all rounds on one cluster, and the cause of the growth is not known. | None. | |
| KE-50 | The case of two fast clocks is in `internal/daemon/timer/fast_clock_test.go`, with a mark. | See KB-19. | |
| KE-51 | `TestAGivenFaultIsOvertaken` holds the twentieth fault again. It can still stall, and is marked. [KE-51](bugs/KE-51.md) says what the threads wait for. | See that entry. In its last form it stalled in 1 of 20. | |
| KE-52 | **Not undone.** It needs a real run on several machines, and we had one machine. | None. | |
| KE-53 | `TestWithLogs` plays 56 of the router's fault tests again with real keepers. There a fence is a lost lease, a seal and a reaping. It leaves out the tests that stall the catalog, or look for a hold in the record, and those of stops, drains and overdue saves. `make test-strict` gives a client's last bytes the old 1.5 s. | Its first three drafts hung by faults of the rig. The fourth failed 1 of 6, since the rig did not repeat a reaping that met a change of log. The fifth failed 1 of 9: an old build's test waited in vain for a hold in the record. Probably only the log had it, but that was not proved. Without that test, 3 of 3 passed. The strict last bytes passed once. | |
| KE-54 | **Not undone.** The strict forms still run only in `make test-strict` and `check.sh`. | No whole run. | |
| KE-55 | The product has since been changed ([DR-3](bugs/DR-3.md)), and the old form is back under KE-34. | See KE-34 and KE-57. | |
| KE-56 | Nothing. The test was wrong, and a second reader had agreed with its mend. | None. | |
| KE-57 | Nothing beyond DR-3, whose runs do not show that it fails less often. It may still fail. | The plain scenario passed once, in 222 s. | |
| KE-58 | Its cause is NEW-61, and it goes with that bug. | None. | |
| KE-59 | Nothing beyond DR-3. | See KE-46. | |
| KE-60 | The product had been fixed already ([KD-33](bugs/KD-33.md)). | None. | |
| KE-61 | **Nothing.** Why a start costs more than it did is still not known. | None. | |
| KE-62 | It did not fail, so no cause was found. It was not tried on one core. | See KE-43. | |
| KE-63 | It is KB-27, a bug of the product. | None. | |
| KE-64 | It is KB-27, a bug of the product. | None. | |
| KE-65 | It is KB-53, a bug of the product. | None. | |
| KE-66 | It is KB-54, a bug of the product. | None. | |
| KE-67 | It is KB-51, a bug of the product. | None. | |
| KE-68 | It is KB-52, a bug of the product. | None. | |
| KE-69 | The rule had been replaced already ([KE-69](bugs/KE-69.md)). | See that entry. | |
| KE-70 | `TestAForgedCopyIsNotSpreadOverRottenTrueOnes` makes another pass only if a server was silent in the last, and then wants the same result. **The other four are unchanged.** | That test passed 10 of 10, and no server was silent. The member's test took 46 s of its 300. | |
| KE-71 | It had been done already for all but KNO-1 ([KE-71](bugs/KE-71.md)). | See that entry. | |
