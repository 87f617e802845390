# Why test/verify stays

2027-01-10. Status: rejected.

`test/verify` is a third judge of the promises, beside `torpor verify` and `test/promises/check`: 5,153 lines of Python that no make target runs whole,
and that the lint does not read. [verify.md](verify.md) has its runs. This entry lists each of its rules beside what else judges it, so that it could be deleted.
**A second reader refuted the table, so it stays.** [What they found](#the-second-reading) must be judged elsewhere first.

    make test TESTS='-run TheEdgesOfARequest ./test'

**How the match was made.** Its rules are those of its README, and the claims of `probe.py`. They were matched by the names of rules and tests.
Where a name left doubt, the test was read. A name in **bold** is a rule of `test/promises/check/judge.py`, and *new* marks a test that was written for this entry.
A Go test judges a rule in one scene. So where a row has no bold name and no scenario, the rule is no longer judged under random faults and load.

## Features

| rule | promise | also judged by |
|---|---|---|
| P1 | No rollback is silent, and what is durable is kept | **no-silent-rollback**, **lost-is-true**, **saved-is-kept**, **durable** |
| P1 | An answer that sets a timer is durable | `TestATimerWakesItsActor` |
| P2, P3 | One incarnation runs at a time | **one-incarnation**, **takeover**, **replaced-node-answers-nothing** |
| P3 | A replaced incarnation's ports, logs and timers show nothing | `TestNothingOfAFencedIncarnationGetsOut`, `TestLiveOutputPassesTheGate`, `TestAGuestHasOnlyItsOwnTimers` |
| P4 | A request runs at most once, and in order | **at-most-once**, **in-order**, **repeats-are-told-the-truth** |
| P5 | A request is answered or refused on time | **refused-on-time**, **never-dropped**, **refused-never-runs** |
| K1, K2 | A copy holds all that came before it, and nothing later | **fork-holds-all**, `TestAForkHoldsJustWhatCameBeforeIt` |
| K3 | Copies of one call begin alike, and no crash undoes them | **fork-holds-all**, `TestForksWhileNodesDie` |
| K4 | A repeat makes nothing new, and a refused fork is never made | **fork-is-made-once-or-never** |
| K5 | Deleting one side never harms the other | **every-actor-wakes-from-the-store**, `TestForksWhileNodesDie`, `TestASnapshotOutlivesItsSourceAndItsTemplate` |
| K6 | A copy has none of its source's ids, answers or timers | `TestAForkIsANewActorWithItsSourcesState`, `TestAForkHasNoTimers` (*new*) |
| K7 | A copy that races with a deletion is whole, or is not made | `TestForksRaceWithEverything` |
| T1, T3 | A remembered timer fires, with its effect once | **timers**, `TestTimersFireOnceThroughNodeKills`, `TestATimerIsPutOffThoughTheClientHasGone` |
| T2, T4 | No timer fires early or once cancelled, but after a crash | **timers**, **withdrawn-timer-does-not-fire** |
| T5 | No client can send `Torpor-Timer` | `TestATimerWakesItsActor` |
| S1 | A command's or a terminal's bytes come once | **no-byte-is-lost-or-repeated**, `TestNothingIsLostOrRepeatedAcrossMoves`, `test/e2b/sleep.test.mjs` |
| S2 | No command runs twice | **commands-run-once** |
| S3 | The SDK is told of each rollback, and of no other | **sandbox-rollback-is-told** |
| S4 | No move, pause or drain ends a command | **moves-end-no-command**, `test/e2b/sleep.test.mjs`, `test/e2b/faults.test.mjs` |
| E1, E2 | A timeout that was replaced does nothing, and one that is left is not early | `TestAWorkspacesTimeoutIsPutOffOrFiresButNotBoth`, `TestAPauseByTimeoutIsNeitherEarlyNorUndone`, `test/e2b/sandboxes.test.mjs`, `TestAnOutageDoesNotCountTowardsASandboxsTimeout` |
| A1 | A token allows only its own actors | **tokens**, `TestALimitedTokenHasNothingElse` |
| A2, A3 | A token ends at its expiry or revocation, on a cut-off router too | **tokens**, `TestExpiry`, `TestRevocation`, `TestRevocationThroughFaults`, `TestARouterThatIsCutOff` |
| A4 | Streams and followed logs end with their token | `TestRevocation`, `TestAFollowedLogEndsWithItsToken` (*new*) |
| A5 | A sandbox's access token ends with its key | `test/e2b/sandboxes.test.mjs` |
| D1, D2 | Drains and restarts roll nothing back, and fail only retryably | **no-needless-rollback**, **gentle-faults-fail-no-request** |
| D3 | A drained node runs nothing, and its `/readyz` fails | **drain** |
| O1 | `Torpor-Port` reaches that port | `TestOtherPorts` |
| L1, L2 | Logs repeat and skip no line, and hold no other actor's | `TestOutputLastsAsLongAsItsActor`, **work-in-the-log-is-counted** |
| L3 | The timeline keeps the latest rollback, and agrees with `lost` | `TestRandomLivesAgreeWithTheRecordAndStaySmall`, `TestARollbackForForgottenWritesIsInTheTimeline` |
| X1 | All works over TLS, with renewal | `TestAllOfTheAPIWorksOverTLS`, `TestRenewalAndOrderOverTLS` |
| X1 | No guest's bytes are in the clear on a disk | `TestWhoeverHasTheDisksLearnsNothing`, `TestAnImageOnDiskIsEncryptedAndHasNoName`, `TestSpilledPagesAreNotInTheClear` (*new*) |
| R1, R2 | The cluster comes back, and the run did enough | **service-returns**, **stops-cleanly**, **every-round-was-played** |

## Recovery

| rule | promise | also judged by |
|---|---|---|
| B1, B2 | A reboot ends every process, is counted, and keeps the files | **reboot**, `TestARebootKeepsFilesAndNoMemory` |
| B3 | Memory is given up only when asked, and once | **memory-is-given-up-only-when-asked**, `TestARepeatedRebootHappensOnce` |
| B4 | Only a crash or a reboot raises the count | **no-needless-rollback**, `TestACommandThatLeaksIsKilledAlone`, `TestActorsFillTheOnlyDisk`, `torpor verify rot` |
| M1 | `GET` shows a PATCH that was answered | **patch** |
| M2, M4 | A child that leaks is killed, and the output says so | `TestAChildThatLeaksIsKilled`, `TestACommandThatLeaksIsKilledAlone` |
| M3 | A limit on memory is in force when its PATCH answers | `TestAnActorsOwnMemoryTakesEffectInEveryTier` |
| N1 | Sockets inside `unshare -rn` outlive a sleep | `TestKernelStories` |
| G1, G2, G5 | A rebuild finds every actor and copy, counts a rollback, and reuses no number | **rebuild**, **rebuild-keeps-what-was-answered**, **epochs**, **seqs-rise**, `torpor verify lost-registry` |
| G3, G4 | Deletions and revocations stand after a rebuild | **rebuild-keeps-what-was-answered**, `TestAnOldRegistryBringsNoTokenBack` |
| P4 | A rebuild forgets no answered id | **once-across-a-rebuild** |
| P1 | An old folder, or an old member beside a laggard, loses nothing | `TestALoneNodeCatchesUpWithItsStore`, `TestAnOldMemberAndALaggardWaitForTheThird`, `torpor verify old-member` |
| H1 | Nothing is delivered behind an overdue save | **overdue-save-holds-requests** |
| H2 | The refusal names the cause, and `torpor ready` fails | `TestActorsFillTheOnlyDisk`, `TestTwoOfFourStoreServersAreDown` |
| H3 | A pause, a reboot and a DELETE are still accepted | **full-store-recovers**, `TestARebootIsAcceptedThoughTheRoutersQueueIsFull`, `TestAPauseWhoseSaveIsStuckIsRefused` |
| H4 | Saves and a waiting reboot complete once there is room | **full-store-recovers**, `TestARebootOutlastsAFullStoreAndItsClient` |
| T6 | A repeating timer outlives every fault | **timers**, `TestATimerWhoseCallARestartCutsFiresAgain` |
| I1 | Memory and files agree in every tier, on a damaged folder too | **intact**, **every-rung-is-used**, `torpor verify ladder`, `torpor verify rot` |
| F1 | A write to a template's file shows in no other actor | `TestActorsShareTheirTemplatesPages` |
| C1 | Wall time moves on in a sleep, and the monotonic clock does not | **clocks-and-randomness**, **monotonic-clock-stands-still** |
| C2 | A prefetch gets 202 | **prefetch**, `TestPrefetch` |

## Waiting

| rule | promise | also judged by |
|---|---|---|
| W1 | A worker runs one actor at a time | `torpor verify waiting-drain`, `TestAWakeLoadsWithoutAWorkerButDoesNotComputeForLong` |
| W2, W4 | Actors that compute take turns, and a waiting actor's clocks run | `TestManyActorsWorkOnOneWorker`, `TestActorsThatComputeTakeTurnsOnOneWorker` |
| W3 | A connection in use is a hold | `TestAnOutboundCallIsAHoldAndStaysOutOfForks` |
| W5 | An actor that has not run is not saved again | `TestAWaitingActorIsSavedOnceAndPausedWithoutAWorker` |
| W6 | No part of a lost request lives on | **lost-is-true**, `TestAWaitingActorIsNotCutBeforeItsResponseBegins` |
| W7, W8 | A turn goes on through moves, drains and restarts, and repeats no call | **turns-go-on-and-repeat-no-call**, `torpor verify waiting-drain` |
| W9 | A lost call is a rollback | **lost-work-is-counted**, `TestACrashDuringAnOutboundCallIsARollback` |
| W10 | A guest gets the words of its own call, and is intact | **turns-go-on-and-repeat-no-call**, **unread-answer-moves-with-its-actor**, **intact** |
| W11 | No connection outlives a rollback, or lives on in a fork | `TestNoOutboundConnectionOutlivesARollback` (*new*), `TestAnOutboundCallIsAHoldAndStaysOutOfForks` |
| W12 | A stream's and an upload's bytes arrive once and in order | **streams-are-whole-or-broken**, **websockets-are-whole-or-reset**, `TestAStreamsLaterChunksWaitForARound` |
| P3 | No call or line of a replaced incarnation gets out | **one-incarnation**, `torpor verify double-activation` |
| W13 | A dead process loses its lease at once | `TestADeadNodeIsNotWaitedForAndAFrozenOneIs` |
| W14 | A stalled node keeps its lease for two fifths of its time | **silent-node-is-not-given-up-too-early** |
| W15 | Waiting actors leave RAM with their connections | `TestWaitingActorsLeaveRAMWithTheirConnections`, `TestAgentsTakeTurnsInRAMAndRepeatNoCall` |
| W16 | A running E2B sandbox goes on with no request | `test/e2b/running.test.mjs`, `test/e2b/faults.test.mjs` |
| Y1 to Y4 | A secret goes only to its host, changes at once, and is in no guest, answer or file | `TestSecrets`, `TestAnOpenConnectionSeesAChangeOfTheSecret` |

## The probe

| part | claims | also judged by |
|---|---|---|
| `readme` | The README's commands work from a copy of `bin/` | `TestDemo`, `TestAReleaseInstallsAndRunsTheFirstExample` |
| `edges` | Fields, ids, methods, bodies, waits, problems and tokens | `TestRegister`, `TestRequestReachesTheGuestUnchanged`, `TestHeaders`, `TestBadRequestsAreNotDelivered`, `TestToken`, `TestPaging`, `TestTemplatesAreListedAndDeleted`; **in-order** sends `Expect` |
| `edges` | Replays, `already_ran` and `key_reused` | `TestReplay`, `TestTheLast64AnswersAreKept` |
| `edges` | A pause cuts a WebSocket, and is refused behind a slow request | `TestPauseCutsStreamsAtItsDeadline`, `TestPauseQueuesLikeARequest` |
| `edges` | A pause of a new actor, odd paths, a wait of 0s, replays of HEAD, 204 and 503, a WebSocket's 101 and its repeat, a durable stream | `TestTheEdgesOfARequest` (*new*) |
| `egress` | A guest reaches what it is allowed, and nothing else | `TestReach` |
| `unreadable` | An actor waits while its checkpoint cannot be read | `TestARestoreWaitsForAPackThatIsMissing`, `TestAGuestWaitsWhileAProxyAnswersInItsBucketsPlace` |
| `streams_across_a_kill` | A kill breaks streams off, and their loss is counted | **streams-are-whole-or-broken**, **websockets-are-whole-or-reset**, **lost-work-is-counted** |
| `cut_off` | A cut-off node's actor resumes elsewhere, and nothing of the old one gets out | **takeover**, **replaced-node-answers-nothing**, `torpor verify cut-node` |
| `warm_under_faults` | Warm clones hold what their answers said, and draw other random bytes | `torpor verify kill`, `torpor verify cut-each`, **clocks-and-randomness**, `TestWarmTemplate` |
| `stock_servers` | A stock server is a guest, on any address | `TestAStockServerMayListenOnAnyAddress` (*new*) |
| `slow_clients` | Clients that stall block no request and no pause, and a deletion breaks a stream off | `TestClientsThatStallHoldUpNoOther` (*new*), `TestDeleteFences` |
| `outages` | Requests end on time while the store or the registry is away | **refused-on-time**, **no-store-confirms-nothing**, `torpor verify outage`, `torpor verify freeze-others` |
| `bounded_wait_for_the_store` | A request gets an error while the store stays away | `TestNeitherAChangeNorItsRepeatIsConfirmedWhileTheStoreIsAway`, `TestADurableRequestIsToldThatItIsTheStoreThatRefuses`, `TestTwoOfFourStoreServersAreDown` |
| `stop_with_a_frozen_node` | SIGINT saves a frozen node's actor | `TestAStopSavesTheActorOfAFrozenNode` (*new*) |
| `stop_and_return` | A stop keeps unsaved work and answers | `TestTerminationLosesNothing`, **stop-keeps-unsaved-work**, **last-64-answers-are-kept** |
| `bulk` | 1,000 actors are made in one call | `TestAThousandActorsAreRegisteredInOneCall` (*new*) |
| `no_length` | A response with no length is whole only if its guest ended it | `TestAResponseWithNoLengthIsWholeOnlyIfTheGuestEndedIt` |
| `crash_loop` | A guest that exits at every wake spends three ids, and is then refused with the cause | `TestAGuestThatExitsAtEveryWakeIsLeftAsleep`, `TestAGuestThatKeepsExitingIsWatchedAndThenRested` |
| `many_crashes` | `lost` is true in over 1,024 ranges | `TestEveryLostRangeIsKeptOutsideTheRecord`, **lost-is-true** |
| `frozen_router` | Requests keep their order through a frozen router | `TestALargeRequestKeepsItsPlaceAtAFrozenRouter`, `TestAFrozenServerKeepsOrderAndTime` |
| `old_registry_disk` | Two members that lack writes serve nothing | `TestAnOldMemberAndALaggardWaitForTheThird` |
| `rebuild_by_command`, `rebuild_at_start` | A lost registry is rebuilt | `TestAClusterIsRebuiltByOneCommand`, `TestUpRebuildsItsRegistryByItself`, **rebuild** |
| `long_outage` | A guest waits for a store that is away, and is right | `torpor verify outage`, `TestAGuestWaitsWhileAProxyAnswersInItsBucketsPlace` |
| `capped_storm` | A storm on a slow store drops nothing, and is refused on time | **refused-on-time**, **delivered-on-time**, **refused-never-runs**, `TestAnActiveActorGoesBeforeAStormWhichIsAllServed` |

## What goes with it

These are scenes, and no rules. Nothing else plays them.

- 1,060 real crashes of one guest. The registry's test writes as many ranges with no guest.
- A store that is frozen for 40 s under a guest's page fault, and a storm on store servers that are capped at 2 Mbit/s.
- A guest's call to the machine's main address after its node's link was down. That tests a route of `torpor up --netns`.
- TLS, secrets, tokens and E2B's timeouts while nodes fail under load. Each has tests with one fault at a time.
- The part `harsh` of `make test-race-cluster`, which put forks, timers, tokens and E2B's SDK on real clusters with the race detector.
  Their packages' tests still run with the detector.
- The mode `outside`, which drove real machines.

## The second reading

A model that wrote none of this read the doubtful rows and ten others. B1, B2, M1, D3, H1, H4, K1, K3 and S2 hold. These do not.

| rule | what only test/verify judges |
|---|---|
| H3 | A pause, a reboot and a deletion on a full store. The cited tests have a fake runtime, and send no deletion. |
| T4 | No timer fires that was never set. |
| W10 | The bytes of streamed answers within a turn. |
| W12 | Outbound uploads under faults. |
| A4 | A followed log ends within 6.5 s of its token. The new test allows 4 minutes. |
| `bounded_wait_for_the_store` | The bound of 15 s. |
| `long_outage`, `capped_storm` | Their scenes: all store servers frozen for 40 s, and a storm on a capped link. |

A new test of the ids that a crash loop spends counted a timed-out request as a spent id, and so could fail under load. It was taken out.
