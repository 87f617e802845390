# A second reading of the tests that changed after 2e0e3233

2027-01-08. Status: a record.

About 110 existing files of tests, checkers, scripts and planted bugs were changed or deleted, while the known ways to lose data were being fixed.
A model that wrote none of those changes read every difference. Most are as strict as before, or as strict about a promise that was changed on purpose.
Three had lost coverage, and one of those hid a bug. The disks in RAM also made the fault scenarios easier.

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
| **The fault scenarios, and the test of a deadlock under a hard limit** | **Easier in RAM.** A sync costs nothing, so saves and the registry's writes are shorter, and every deadline is easier to keep. Eight scenarios used to share one real disk. `go test ./test/faults` still uses that. |
| `-parallel` of 4, and a process for each long test | Fewer tests share one cluster at a time, so that cluster has less load by accident. No test asked for it. |
| `build/python.tar` | As strict. We looked for each use of Node, git and `/usr`, and those guests ask for the whole tree. |
| The starved scenarios, which are new | A wrong result fails them. A round's error is excused as a whole if any part of it is a timeout, but the history is still judged. |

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

## The rest

- **Stricter:** `lost_refusal_test.go`, `format_test.go`, `openapi_test.go`, `redirect_test.go`, `reboot_test.go`, `authentic_test.go`, `upload_test.go`, `version_test.go` and `waiting.pml`.
- **The checker** only sorts lateness from wrong results. Both still fail every scenario but the starved ones.
- **Planted bugs:** three were fitted to changed lines, with the same faults, and three are new.
- **`make check-promises`** has the same rounds and more rules. Its rounds are dealt to four clusters, so no cluster lives through all of them, but a round that is left out now fails the run.
- **`layering_test.go`** lets three groups import `support/textfile`.
- The others follow a new name, argument or helper.
