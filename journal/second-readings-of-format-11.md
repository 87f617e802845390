# A second reading of the tests that changed with format 11

2027-01-10. Status: a record.

Some tests were changed since they could fail by chance, and others since the format, the order of arrival or kept connections had changed.
A model that wrote none of those changes read them. All but one were as strict as before, or stricter.
That one, `TestAGuestThatAnswersFirstStillGetsTheWholeBody`, has been changed again. [Another model](#later-changes) read the later changes.

    git diff 2b737610 b89ce9ca -- test/hostile test/upgrade test/kept_connection_test.go internal/policy/mailbox internal/node/peer

## Failures by chance

| bug | test | verdict |
|---|---|---|
| [CI-1](bugs/CI-1.md) | `TestSettingsDoWhatTheyDoOnLinux` | As strict. It still has 300 sites, waits for 256 patches and calls each site again. Only the order of the calls is new. |
| [CI-4](bugs/CI-4.md) | The router rig's `fence` | As strict. It tries again only while the same incarnation holds the actor, and no assertion changed. It passed 100 of 100 runs. |
| [CI-5](bugs/CI-5.md) | `TestEveryInternalPortClosesItsOldestHandshakes` | Stricter. With the bound raised to 100,024, the node's subtest and both of the registry's failed. The stores have their own copy of the bound, which was left alone. |
| [CI-9](bugs/CI-9.md) | `TestAGuestThatAnswersFirstStillGetsTheWholeBody` | Laxer in its ordinary form. A body that is cut short still fails it. One that stands still until the next request now passes, since each poll wakes the guest. The strict form reads once. |
| CI-9 | `TestUpNamesAGuestThatHangsAndSavesItAtASecondSignal` | As strict. It now knows that the request has arrived. |
| CI-9 | The tests of `peer.Dialer` | As strict. One whole lease must still pass with no byte, and the next call must need no new connection. A few late bytes are now forgiven, and regular pings are not. |
| CI-9 | `TestUnconfirmed`, and the rig's `Freeze` | As strict. The wait for a stop now ends silently after 5 s, where `Freeze` failed after a longer one. That can only fail a test. |
| CI-9 | The tests of a hold | As strict. Only the way to the guest's socket changed. |

## Order and kept connections

| test | verdict |
|---|---|
| `TestAnOffsetFindsEveryDelayAndForgivesAClock`, for the test of `Transit` | Stricter. It has all six cases and two more, and allows 20 ms in place of 25. No case has a wrong wall clock together with a long quiet spell, where the bounds are wide. |
| `test/kept_connection_test.go` | As strict. The first request of each pair has no body, or the checks that a connection is *not* kept would pass for that reason alone. The second still has one. The request before the hang-up is needed, so that the hang-up meets a kept connection. |
| `TestExec`, with 100 ms before its second Ctrl-C | As strict about [the new rule](bugs/USX-9.md). |

## Upgrades

| test | verdict |
|---|---|
| `TestANewBackupRefusesAnOldCluster` | The same test: it took the release of format 9 before, and still does. By hand, today's program made a backup of a cluster of format 10. |
| `TestAnUndoneUpgradeWakesANewActor` | Stricter. No listed release had the present format, so it ran no case. It now runs 2b737610. |
| `TestWhatEachReleaseStoredOpensWhole` | As strict for formats 3 to 9. For format 10 it finishes the upgrade before the old program must refuse it. |

Two gaps are left. For format 10, the checks of the stored data come before `upgrade finish`, and only one actor is read after it.
And the test of a roll goes from today's format to a made-up next one, so no test has processes of 2b737610 beside today's.

## Later changes

These were read at 90c90c7c. Each test passed once, but for those of `sleepersOn` and `judge.py`, which were only read.

| test | verdict |
|---|---|
| `sleepersOn`, with `rig.AwaitSettled` | As strict. It is the old wait, and also refuses a stale status or a timer that is due. |
| `TestASleeperOutlivesItsNode`, with `rig.AwaitSettled` | Its assertions are the same, and its scene is narrower. The signal now comes up to 10 s later, and never just before the last save. |
| The three tests of [EAS-1](bugs/EAS-1.md) | As strict as in 2b737610: the same seeds, limits and workloads. They now report only their first failure. Each marked twin shows the bug. |
| `TestAWaitForAPageIsChargedAtMostItsLength` | Stricter. The old assertion is unmarked, and the new limit is marked and shows the bug. |
| `TestTheRepeatOfAForkMakesNothingWhateverHasBeenDeleted` | As strict, but for the uid of a deleted fork, which the repeat makes up. Its entry's place and every other byte are still compared. |
| `TestAGuestThatAnswersFirstStillGetsTheWholeBody` | As strict about the body: it reads once, and no request helps the guest. The guest's sleep has replaced the limit of 3 s, so a slower delivery passes. |
| `TestNoForgeryIsAuthentic` | As strict for objects of format 11. It no longer tries one of format 10, whose number can be raised to 11 unnoticed, by design. It raises the format for the package's later tests too. |
| Both checkers, in 0d8d4b2b | Stricter: all that they refused is still refused. They excuse `in_part` after any rise in the rollbacks, or with no later report. `judge.py` has no spoiler for the new case. |
| `TestACrashCountsLightWorkInTheBackground` | It had lost the checks that the epoch rises and that the next request sees the first. Both are back, and passed 18 of 18 runs. |

## What was tried on the system

| trial | result |
|---|---|
| Calls of each client, of MCP and of `exec`, cancelled at random instants behind a proxy that delays and cuts | [XCL-1](bugs/XCL-1.md). After its fix, no command of 1,210 ran on. |
| Python's `close()` beside a reader | [XCL-2](bugs/XCL-2.md) |
| 480 calls of E2B's SDK through two routers | None was refused without a fault. With stalls 48 of 120 were, and none of those had run. |
| Today's clients, and writes behind a stalled router, at three stages of a roll from 2b737610 | All held. |

## The files that lost most lines

Another model read these, and ran nothing. The tests of the registry, the catalog's memo, the planted bugs and the clients' rig are as strict. These are laxer, and have not been mended:

- The rig's `Freeze` no longer fails a test if its process has not stopped.
- No test shows that a rebase which gets no turn stops with `Overloaded`, and boots no trial. Its test now checks only the line of turns.
- In the list of promises, row 773 is weaker and says so. Rows 711, 713 and 714 are narrower and have no such mark, and row 119 has another exception.
