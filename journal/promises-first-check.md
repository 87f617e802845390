# The first check of the promises

2027-01-05. Status: a record of commit ecc1796.

A model that wrote none of the code listed the promises, wrote a check of them, and ran it. These are the verdicts of its first runs.
[promises-check](promises-check.md) has the later ones. The check has changed since, so this command is only the nearest.

    sudo test/promises/check/run.py --seed 6

Every run is here, in order, with its verdict as it was printed. The check was corrected and extended between runs, as each heading says. No run was repeated.
The numbers of findings are those of the audit, where they are CHK-1 to CHK-8. Long lines are cut short.

Three earlier starts with seed 100 ended within two minutes, because the check's own disk was too small for its guests. They judged nothing that is reported here.

| script in `test/scripts/testdata` | result |
|---|---|
| `promises_old_registry_destroys_actor.py overwrite` | It failed, in its one run. |
| `promises_old_registry_destroys_actor.py collect` | It failed, in its one run, with one of six actors destroyed. |
| `promises_old_registry_destroys_actor.py control` | It passed, in its one run. |
| `promises_old_registry_serves_old_state.py` | It failed, in its one run. |
| `promises_download_hides_rollback.py` | It failed, in its one run. |
| `promises_rebuild_undoes_answers.py` | It failed, in its one run, on the id and on all three changes. |
| `promises_pause_fails_e2b_input.py` | It failed, in its one run, with 5 of 24 inputs. |
| `promises_sandbox_loses_a_minute.py` | It failed, in its one run. |
| An earlier script for finding 2, which froze the catalog's writer and let the other nodes stop first | It passed, in its one run. Its guess at the cause was wrong. |
| An earlier script for finding 7, with pauses and no slow registry | It passed, in its one run, with 0 of 200 inputs failed. |

## Seed 100, with the first whole form of the check

Its three violations were all the check's own mistakes, and each was corrected. A later rebuild had rightly taken an actor back to the middle of a finished turn. A 404 for a move to a dead node was taken for a missing actor. And the store was asked only once whether it was full, just after a vacuum.

```
Seed 100: 11020 calls, 1089 commands and transfers, 1205 reports to the witness, 7324 links, 202 actors and 21 faults, in 333 s at a load of 95.
Requests: 4753 answered, 877 unreached, 603 not_delivered, 221 not_found, 79 broken, 71 dropped, 63 unconfirmed, 45 left, 44 forbidden, 39 already_ran, 34 key_reused, 28 rolled_back, 23 unauthenticated, 23 state_lost, 22 interrupted, 17 bad_request.
held          no-silent-rollback: 28 losses (promises 3, 4, 19)
held          lost-work-is-counted: 44 lost ticks and calls (promises 4, 5)
held          epochs: 3367 pairs of answers (promises 6, 192)
held          numbers-never-fall: 6360 reports (promises 2, 7)
held          saved-is-kept: 3310 answers reported as saved (promises 2, 8, 22, 71, 163, 168, 172, 190)
held          durable: 861 durable answers (promises 9, 118, 172, 185, 190)
held          lost-is-true: 359 GETs after a rollback (promises 10, 17, 87, 135, 192)
held          saved-in-time: 1122 answers (promises 11, 173)
held          hold-is-saved: 7 holds (promises 12, 113)
held          overdue-save-holds-requests: 28 requests behind an overdue save (promises 13, 174)
held          pause-holds-all: 538 pauses (promises 23, 24, 190)
held          one-incarnation: 34 branches (promises 2, 16, 28, 29, 190)
held          takeover: 5 takeovers from a node that still ran (promises 28, 31, 163)
held          at-most-once: 755 repeated ids (promises 36, 46, 47, 136)
held          once-across-a-rebuild: 90 ids repeated across a rebuild (promises 36, 193)
held          seqs-rise: 3522 deliveries (promises 37, 39, 122, 192)
held          in-order: 1283 requests that waited together at one router (promises 37, 38)
held          one-at-a-time: 3719 deliveries (promises 40)
held          refused-on-time: 853 refusals (promises 51, 52, 55, 57, 167)
held          delivered-on-time: 3400 deliveries (promises 41, 52)
held          never-dropped: 9402 calls (promises 53, 59, 185)
held          refused-never-runs: 964 refusals (promises 54, 83, 233)
held          gone-client-is-not-served: 4 clients that left a queue (promises 42)
held          replay-is-the-first-answer: 1268 replays (promises 43)
held          repeats-are-told-the-truth: 1353 answers to repeats (promises 17, 45, 47, 90, 132)
held          last-64-answers-are-kept: 401 repeats of recent requests (promises 44, 136)
held          key-reused: 34 ids with another body (promises 48)
held          expect-rollbacks: 75 calls with Torpor-Expect-Rollbacks (promises 49, 193)
held          headers: 4832 answers (promises 1, 50, 77, 78, 79, 80, 123, 132)
held          errors: 1559 errors (promises 51, 55, 82, 83, 233, 234)
held          intact: 7324 links (promises 15, 18, 60, 61, 62, 63, 71, 98, 130, 133, 135, 138, 226)
held          clocks-and-randomness: 7216 links (promises 66, 67, 68)
held          monotonic-clock-stands-still: 252 sleeps (promises 67, 93)
held          state: 707 GETs (promises 24, 87, 93, 106, 110)
held          drop: 25 drops (promises 27, 95)
held          move: 27 moves (promises 92)
held          prefetch: 76 hints (promises 87, 93)
held          every-rung-is-used: 8 tiers and rungs (promises 60, 95, 217)
held          streams-are-whole-or-broken: 168 streams (promises 58, 115)
held          no-needless-rollback: 2044 pairs of answers (promises 21, 26, 98, 166, 167, 168, 173, 174, 183, 200, 201, 217)
held          gentle-faults-fail-no-request: 1160 requests (promises 69, 129, 203)
held          drain: 2 drains (promises 101, 201)
BROKEN        turns-go-on-and-repeat-no-call: 1 of 17 turns (promises 69, 110, 111, 112)
                  the calls of call 9080 (request of agent-3 through node-1: 200) were made [1, 2, 3] times, at 267.29 s
held          fork-holds-all: 91 copies (promises 125, 126, 127)
held          fork-is-made-once-or-never: 15 repeated or refused forks (promises 127, 128)
held          reboot: 47 reboots (promises 134, 135, 138)
held          memory-is-given-up-only-when-asked: 197 actors (promises 19, 76, 137)
held          patch: 104 GETs after a PATCH (promises 97, 136)
BROKEN        actors-exist-until-deleted: 5 of 199 actors (promises 83, 84, 88, 126, 191)
                  busy-9 was not found by call 10539 (resume?node=node-4 of busy-9 through node-1: 404 not_found)
                  busy-10 was not found by call 6217 (resume?node=node-4 of busy-10 through node-1: 404 not_found)
                  busy-15 was not found by call 6458 (resume?node=node-4 of busy-15 through node-3: 404 not_found)
held          deleted-is-gone: 131 deletions (promises 88, 89, 90, 191, 226)
held          timers: 146 timers (promises 119, 120, 122)
held          tokens: 257 calls with a token (promises 191, 234, 235)
held          moves-end-no-command: 302 commands and transfers under a move or a pause (promises 144, 145)
held          no-byte-is-lost-or-repeated: 424 outputs and downloads (promises 58, 146, 148, 149)
held          commands-run-once: 236 commands (promises 147)
held          sandbox-rollback-is-told: 175 commands that follow another (promises 148)
held          service-returns: 20 faults (promises 33, 101, 163, 164, 168, 172)
held          every-actor-wakes-from-the-store: 67 actors (promises 60, 130, 178, 200)
held          no-process-dies-unasked: 1 runs (promises 165)
held          store-is-repaired: 3 checks of the store (promises 16, 130, 175, 178, 181)
held          stops-cleanly: 15 stops (promises 200, 203)
BROKEN        full-store-recovers: 1 of 7 checks (promises 14, 91, 184, 186)
                  at 128.48 s: no store server was listed as full
held          rebuild: 72 rebuilds and their actors (promises 188, 189, 192)
held          the-check-itself-ran: 1 runs
FAILED
```

## Seed 1, with `mayhem` and a rebuild while two store servers are down

`once-across-a-rebuild` is finding 6. `rebuild` wanted the nodes to have stopped in 45 s, where the documents give no time and the nodes take two minutes, so that demand was removed. The record also has one case of finding 7, which the rule then excused because another fault was under way. It no longer does.

```
Seed 1: 21460 calls, 1296 commands and transfers, 1577 reports to the witness, 10070 links, 234 actors and 23 faults, in 511 s at a load of 134.
Requests: 6247 answered, 4158 not_delivered, 3869 unreached, 270 dropped, 259 not_found, 94 broken, 84 unconfirmed, 84 already_ran, 69 key_reused, 69 rolled_back, 60 left, 56 forbidden, 39 state_lost, 36 bad_request, 36 unauthenticated, 34 interrupted.
held          no-silent-rollback: 58 losses (promises 3, 4, 19)
held          lost-work-is-counted: 115 lost ticks and calls (promises 4, 5)
held          epochs: 4598 pairs of answers (promises 6, 192)
held          numbers-never-fall: 8537 reports (promises 2, 7)
held          saved-is-kept: 4436 answers reported as saved (promises 2, 8, 22, 71, 163, 168, 172, 190)
held          durable: 1268 durable answers (promises 9, 118, 172, 185, 190)
held          lost-is-true: 633 GETs after a rollback (promises 10, 17, 87, 135, 192)
held          saved-in-time: 668 answers (promises 11, 173)
held          hold-is-saved: 4 holds (promises 12, 113)
held          overdue-save-holds-requests: 239 requests behind an overdue save (promises 13, 174)
held          pause-holds-all: 667 pauses (promises 23, 24, 190)
held          one-incarnation: 66 branches (promises 2, 16, 28, 29, 190)
held          takeover: 4 takeovers from a node that still ran (promises 28, 31, 163)
held          at-most-once: 1075 repeated ids (promises 36, 46, 47, 136)
BROKEN        once-across-a-rebuild: 4 of 514 ids repeated across a rebuild (promises 36, 193)
                  the id k5905 of canary-1 was delivered again as the seqs [48, 1000000000001], at 360.06 s and 384.36 s
                  the id k5892 of canary-2 was delivered again as the seqs [71, 1000000000001], at 360.05 s and 377.87 s
                  the id k5896 of canary-2 was delivered again after call 12985 (request of canary-2 through node-4: 502 interrupted), at 361.44 s and 383.87 s
held          seqs-rise: 4792 deliveries (promises 37, 39, 122, 192)
held          in-order: 1870 requests that waited together at one router (promises 37, 38)
held          one-at-a-time: 5021 deliveries (promises 40)
held          refused-on-time: 2090 refusals (promises 51, 52, 55, 57, 167)
held          delivered-on-time: 4485 deliveries (promises 41, 52)
held          never-dropped: 13230 calls (promises 53, 59, 185)
held          refused-never-runs: 4648 refusals (promises 54, 83, 233)
held          gone-client-is-not-served: 6 clients that left a queue (promises 42)
held          replay-is-the-first-answer: 1514 replays (promises 43)
held          repeats-are-told-the-truth: 1676 answers to repeats (promises 17, 45, 47, 90, 132)
held          last-64-answers-are-kept: 459 repeats of recent requests (promises 44, 136)
held          key-reused: 69 ids with another body (promises 48)
held          expect-rollbacks: 130 calls with Torpor-Expect-Rollbacks (promises 49, 193)
held          headers: 6341 answers (promises 1, 50, 77, 78, 79, 80, 123, 132)
held          errors: 5885 errors (promises 51, 55, 82, 83, 233, 234)
held          intact: 10070 links (promises 15, 18, 60, 61, 62, 63, 71, 98, 130, 133, 135, 138, 226)
held          clocks-and-randomness: 9949 links (promises 66, 67, 68)
held          monotonic-clock-stands-still: 300 sleeps (promises 67, 93)
held          state: 770 GETs (promises 24, 87, 93, 106, 110)
held          drop: 29 drops (promises 27, 95)
held          move: 32 moves (promises 92)
held          prefetch: 70 hints (promises 87, 93)
held          every-rung-is-used: 8 tiers and rungs (promises 60, 95, 217)
held          streams-are-whole-or-broken: 261 streams (promises 58, 115)
held          no-needless-rollback: 2188 pairs of answers (promises 21, 26, 98, 166, 167, 168, 173, 174, 183, 200, 201, 217)
held          gentle-faults-fail-no-request: 1395 requests (promises 69, 129, 203)
held          drain: 2 drains (promises 101, 201)
held          turns-go-on-and-repeat-no-call: 18 turns (promises 69, 110, 111, 112)
held          fork-holds-all: 110 copies (promises 125, 126, 127)
held          fork-is-made-once-or-never: 19 repeated or refused forks (promises 127, 128)
held          reboot: 73 reboots (promises 134, 135, 138)
held          memory-is-given-up-only-when-asked: 229 actors (promises 19, 76, 137)
held          patch: 127 GETs after a PATCH (promises 97, 136)
held          actors-exist-until-deleted: 231 actors (promises 83, 84, 88, 126, 191)
held          deleted-is-gone: 153 deletions (promises 88, 89, 90, 191, 226)
held          timers: 187 timers (promises 119, 120, 122)
held          tokens: 322 calls with a token (promises 191, 234, 235)
held          moves-end-no-command: 348 commands and transfers under a move or a pause (promises 144, 145)
held          no-byte-is-lost-or-repeated: 449 outputs and downloads (promises 58, 146, 148, 149)
held          commands-run-once: 278 commands (promises 147)
held          sandbox-rollback-is-told: 212 commands that follow another (promises 148)
held          service-returns: 22 faults (promises 33, 101, 163, 164, 168, 172)
held          every-actor-wakes-from-the-store: 77 actors (promises 60, 130, 178, 200)
held          no-process-dies-unasked: 1 runs (promises 165)
held          store-is-repaired: 3 checks of the store (promises 16, 130, 175, 178, 181)
held          stops-cleanly: 32 stops (promises 200, 203)
held          full-store-recovers: 10 checks (promises 14, 91, 184, 186)
BROKEN        rebuild: 1 of 163 rebuilds and their actors (promises 188, 189, 192)
                  at 448.29 s: ['node-1', 'node-2', 'node-3', 'node-4'] did not stop by themselves in 45 s (old disks: False). 
held          rebuild-keeps-what-was-answered: 3 changes that were answered just before a rebuild (promises 191)
held          the-check-itself-ran: 1 runs
The record was then spoiled in 35 ways, and the judge noticed 35.
FAILED
```

## Seed 2, with an old registry under a frozen node, and the rule for a streaming model

The two destroyed actors are finding 2. `numbers-never-fall` and `pause-holds-all` are finding 3, from a node that went on serving for over a minute. The streaming rule is finding 8. `rebuild` is the same mistake as in seed 1.

```
Seed 2: 37270 calls, 1024 commands and transfers, 1765 reports to the witness, 9675 links, 200 actors and 24 faults, in 779 s at a load of 80.
Requests: 13638 unreached, 9346 not_delivered, 5833 answered, 712 dropped, 218 not_found, 131 unconfirmed, 104 broken, 58 left, 58 key_reused, 57 state_lost, 57 rolled_back, 52 already_ran, 51 forbidden, 50 interrupted, 37 bad_request, 31 unauthenticated.
held          no-silent-rollback: 80 losses (promises 3, 4, 19)
held          lost-work-is-counted: 184 lost ticks and calls (promises 4, 5)
held          epochs: 4405 pairs of answers (promises 6, 192)
BROKEN        numbers-never-fall: 8 of 7808 reports (promises 2, 7)
                  call 24256 (get of busy-1 through node-1: 200) at 453.88 s in old-registry-under-a-frozen-node has the rollbacks 1000000000001, after call 16077 (request of busy-1 through node-2: 200) had 1000000000002; call 24256 (get of busy-1 through node-1: 200) at 453.88 s in old-registry-under-a-frozen-node has the checkpoint 1000000000026, after call 16077 (request of busy-1 through node-2: 200) had 10000000
                  call 24604 (get of busy-1 through node-1: 200) at 456.19 s in old-registry-under-a-frozen-node has the rollbacks 1000000000001, after call 16077 (request of busy-1 through node-2: 200) had 1000000000002; call 24604 (get of busy-1 through node-1: 200) at 456.19 s in old-registry-under-a-frozen-node has the checkpoint 1000000000026, after call 16077 (request of busy-1 through node-2: 200) had 10000000
                  call 25352 (get of busy-3 through node-1: 200) at 461.19 s in old-registry-under-a-frozen-node has the rollbacks 1000000000004, after call 16076 (request of busy-3 through node-4: 200) had 1000000000005
held          saved-is-kept: 4151 answers reported as saved (promises 2, 8, 22, 71, 163, 168, 172, 190)
held          durable: 1098 durable answers (promises 9, 118, 172, 185, 190)
held          lost-is-true: 521 GETs after a rollback (promises 10, 17, 87, 135, 192)
held          saved-in-time: 500 answers (promises 11, 173)
held          hold-is-saved: 3 holds (promises 12, 113)
BROKEN        sandbox-is-saved-while-a-model-streams: 2 of 2 answers of a model to an E2B sandbox (promises 12)
                  vbfk5wsm7evt2wrqip35 worked for 16.2 s with no checkpoint, where one is due every 3 s, at 21.32 s
                  vbfk5wsm7evt2wrqip35 worked for 15.2 s with no checkpoint, where one is due every 3 s, at 43.72 s in drain, orderly-restart
held          overdue-save-holds-requests: 80 requests behind an overdue save (promises 13, 174)
BROKEN        pause-holds-all: 1 of 607 pauses (promises 23, 24, 190)
                  call 24977 (pause?drop=true of sleeper-4 through node-1: 200), with checkpoint 1000000000007, does not hold call 16124 (request of sleeper-4 through node-2: 200)
held          one-incarnation: 80 branches (promises 2, 16, 28, 29, 190)
held          takeover: 4 takeovers from a node that still ran (promises 28, 31, 163)
held          at-most-once: 855 repeated ids (promises 36, 46, 47, 136)
held          once-across-a-rebuild: 1489 ids repeated across a rebuild (promises 36, 193)
held          seqs-rise: 4618 deliveries (promises 37, 39, 122, 192)
held          in-order: 2092 requests that waited together at one router (promises 37, 38)
held          one-at-a-time: 4816 deliveries (promises 40)
held          refused-on-time: 1631 refusals (promises 51, 52, 55, 57, 167)
held          delivered-on-time: 3963 deliveries (promises 41, 52)
held          never-dropped: 11346 calls (promises 53, 59, 185)
held          refused-never-runs: 9786 refusals (promises 54, 83, 233)
held          gone-client-is-not-served: 5 clients that left a queue (promises 42)
held          replay-is-the-first-answer: 1338 replays (promises 43)
held          repeats-are-told-the-truth: 1468 answers to repeats (promises 17, 45, 47, 90, 132)
held          last-64-answers-are-kept: 475 repeats of recent requests (promises 44, 136)
held          key-reused: 58 ids with another body (promises 48)
held          expect-rollbacks: 144 calls with Torpor-Expect-Rollbacks (promises 49, 193)
held          headers: 5937 answers (promises 1, 50, 77, 78, 79, 80, 123, 132)
held          errors: 11967 errors (promises 51, 55, 82, 83, 233, 234)
held          intact: 9675 links (promises 15, 18, 60, 61, 62, 63, 71, 98, 130, 133, 135, 138, 226)
held          clocks-and-randomness: 9568 links (promises 66, 67, 68)
held          monotonic-clock-stands-still: 236 sleeps (promises 67, 93)
held          state: 751 GETs (promises 24, 87, 93, 106, 110)
held          drop: 14 drops (promises 27, 95)
held          move: 15 moves (promises 92)
held          prefetch: 68 hints (promises 87, 93)
held          every-rung-is-used: 8 tiers and rungs (promises 60, 95, 217)
held          streams-are-whole-or-broken: 247 streams (promises 58, 115)
held          no-needless-rollback: 2100 pairs of answers (promises 21, 26, 98, 166, 167, 168, 173, 174, 183, 200, 201, 217)
held          gentle-faults-fail-no-request: 1154 requests (promises 69, 129, 203)
held          drain: 2 drains (promises 101, 201)
held          turns-go-on-and-repeat-no-call: 12 turns (promises 69, 110, 111, 112)
held          fork-holds-all: 87 copies (promises 125, 126, 127)
held          fork-is-made-once-or-never: 16 repeated or refused forks (promises 127, 128)
held          reboot: 55 reboots (promises 134, 135, 138)
held          memory-is-given-up-only-when-asked: 194 actors (promises 19, 76, 137)
held          patch: 116 GETs after a PATCH (promises 97, 136)
held          actors-exist-until-deleted: 196 actors (promises 83, 84, 88, 126, 191)
held          deleted-is-gone: 129 deletions (promises 88, 89, 90, 191, 226)
held          timers: 188 timers (promises 119, 120, 122)
held          tokens: 288 calls with a token (promises 191, 234, 235)
held          moves-end-no-command: 320 commands and transfers under a move or a pause (promises 144, 145)
held          no-byte-is-lost-or-repeated: 414 outputs and downloads (promises 58, 146, 148, 149)
held          commands-run-once: 217 commands (promises 147)
held          sandbox-rollback-is-told: 165 commands that follow another (promises 148)
held          service-returns: 23 faults (promises 33, 101, 163, 164, 168, 172)
BROKEN        every-actor-wakes-from-the-store: 2 of 61 actors (promises 60, 130, 178, 200)
                  the last audit failed: call 37216 (request of busy-9 through node-1: 503 not_delivered): held for 10s and not delivered: node-1 could not wake the actor: open checkpoint 1000000000008: open the checkpoint in pack d1d66277670531b0a2cb54b6493ce34c/1000000000009-0: read pack d1d66277670531b0a2cb54b6493ce34c/1000000000009-0 at 622114: stored data is damaged: pack not found. To give up its memory and kee
                  the last audit failed: call 37215 (request of busy-23 through node-2: 503 not_delivered): held for 10s and not delivered: node-2 could not wake the actor: open checkpoint 1000000000003: open the checkpoint in pack a4c80e30710cd06f393154b6493ce34c/1000000000005-0: read pack a4c80e30710cd06f393154b6493ce34c/1000000000005-0 at 418480: stored data is damaged: pack not found. To give up its memory and ke
held          no-process-dies-unasked: 1 runs (promises 165)
BROKEN        store-is-repaired: 1 of 3 checks of the store (promises 16, 130, 175, 178, 181)
                  at 673.60 s: actor busy-23: read the manifest: read pack a4c80e30710cd06f393154b6493ce34c/1000000000005-0 at 418480: stored data is damaged: pack not found
actor busy-9: read the manifest: read pack d1d66277670531b0a2cb54b6493ce34c/1000000000009-0 at 622114: stored data is damaged: pack not found
Checked 9 templates and 68 actors. The least count of good copies is 0.
torpor: 2 of them failed the check
held          stops-cleanly: 26 stops (promises 200, 203)
held          full-store-recovers: 9 checks (promises 14, 91, 184, 186)
BROKEN        rebuild: 3 of 197 rebuilds and their actors (promises 188, 189, 192)
                  at 338.51 s: ['node-1', 'node-2', 'node-3', 'node-4'] did not stop by themselves in 45 s (old disks: False). 
                  at 489.88 s: ['node-1'] did not stop by themselves in 45 s (old disks: True). 
                  at 542.79 s: ['node-1', 'node-2', 'node-3', 'node-4'] did not stop by themselves in 45 s (old disks: False). 
held          rebuild-keeps-what-was-answered: 3 changes that were answered just before a rebuild (promises 191)
held          old-registry-serves-no-old-state: 5919 requests to an old registry (promises 2, 3)
held          the-check-itself-ran: 1 runs
The record was then spoiled in 35 ways, and the judge noticed 35.
FAILED
```

## Seed 3, with `registry-hiccups`, and with every store server down before one rebuild

These are findings 8, 6, 7, 1 and 2, 5 and 3, in the order of the lines. The record also has one case of finding 4, which `sandbox-rollback-is-told` then excused. That rule has been made stricter, and now reports it.

```
Seed 3: 19043 calls, 1579 commands and transfers, 1903 reports to the witness, 11537 links, 293 actors and 25 faults, in 535 s at a load of 78.
Requests: 6757 answered, 2768 unreached, 1102 not_delivered, 329 not_found, 258 dropped, 127 broken, 95 rolled_back, 82 unconfirmed, 70 forbidden, 69 key_reused, 65 left, 52 already_ran, 49 state_lost, 41 interrupted, 38 unauthenticated, 36 bad_request.
held          no-silent-rollback: 64 losses (promises 3, 4, 19)
held          lost-work-is-counted: 123 lost ticks and calls (promises 4, 5)
held          epochs: 5093 pairs of answers (promises 6, 192)
held          numbers-never-fall: 10133 reports (promises 2, 7)
held          saved-is-kept: 4966 answers reported as saved (promises 2, 8, 22, 71, 163, 168, 172, 190)
held          durable: 1357 durable answers (promises 9, 118, 172, 185, 190)
held          lost-is-true: 752 GETs after a rollback (promises 10, 17, 87, 135, 192)
held          saved-in-time: 1390 answers (promises 11, 173)
held          hold-is-saved: 10 holds (promises 12, 113)
BROKEN        sandbox-is-saved-while-a-model-streams: 2 of 6 answers of a model to an E2B sandbox (promises 12)
                  f762umnh4tdl3ufgejku worked for 16.2 s with no checkpoint, where one is due every 3 s, at 19.07 s
                  f762umnh4tdl3ufgejku worked for 14.1 s with no checkpoint, where one is due every 3 s, at 39.19 s in orderly-restart
held          overdue-save-holds-requests: 107 requests behind an overdue save (promises 13, 174)
held          pause-holds-all: 822 pauses (promises 23, 24, 190)
held          one-incarnation: 69 branches (promises 2, 16, 28, 29, 190)
held          takeover: 4 takeovers from a node that still ran (promises 28, 31, 163)
held          at-most-once: 987 repeated ids (promises 36, 46, 47, 136)
BROKEN        once-across-a-rebuild: 7 of 354 ids repeated across a rebuild (promises 36, 193)
                  the id k7351 of busy-19 was delivered again as the seqs [1000000000007, 3000000000002], at 446.18 s and 478.26 s
                  the id k7355 of busy-19 was delivered again as the seqs [1000000000008, 3000000000003], at 446.19 s and 478.69 s
                  the id k7356 of busy-19 was delivered again as the seqs [1000000000009, 3000000000004], at 446.21 s and 479.22 s
held          seqs-rise: 5321 deliveries (promises 37, 39, 122, 192)
held          in-order: 1928 requests that waited together at one router (promises 37, 38)
held          one-at-a-time: 5623 deliveries (promises 40)
held          refused-on-time: 1440 refusals (promises 51, 52, 55, 57, 167)
held          delivered-on-time: 5064 deliveries (promises 41, 52)
held          never-dropped: 14384 calls (promises 53, 59, 185)
held          refused-never-runs: 1680 refusals (promises 54, 83, 233)
held          gone-client-is-not-served: 21 clients that left a queue (promises 42)
held          replay-is-the-first-answer: 1507 replays (promises 43)
held          repeats-are-told-the-truth: 1671 answers to repeats (promises 17, 45, 47, 90, 132)
held          last-64-answers-are-kept: 589 repeats of recent requests (promises 44, 136)
held          key-reused: 69 ids with another body (promises 48)
held          expect-rollbacks: 139 calls with Torpor-Expect-Rollbacks (promises 49, 193)
held          headers: 6884 answers (promises 1, 50, 77, 78, 79, 80, 123, 132)
held          errors: 2700 errors (promises 51, 55, 82, 83, 233, 234)
held          intact: 11537 links (promises 15, 18, 60, 61, 62, 63, 71, 98, 130, 133, 135, 138, 226)
held          clocks-and-randomness: 11400 links (promises 66, 67, 68)
held          monotonic-clock-stands-still: 339 sleeps (promises 67, 93)
held          state: 1165 GETs (promises 24, 87, 93, 106, 110)
held          drop: 59 drops (promises 27, 95)
held          move: 35 moves (promises 92)
held          prefetch: 82 hints (promises 87, 93)
held          every-rung-is-used: 8 tiers and rungs (promises 60, 95, 217)
held          streams-are-whole-or-broken: 311 streams (promises 58, 115)
held          no-needless-rollback: 3178 pairs of answers (promises 21, 26, 98, 166, 167, 168, 173, 174, 183, 200, 201, 217)
held          gentle-faults-fail-no-request: 2712 requests (promises 69, 129, 203)
held          drain: 2 drains (promises 101, 201)
held          turns-go-on-and-repeat-no-call: 37 turns (promises 69, 110, 111, 112)
held          fork-holds-all: 148 copies (promises 125, 126, 127)
held          fork-is-made-once-or-never: 14 repeated or refused forks (promises 127, 128)
held          reboot: 78 reboots (promises 134, 135, 138)
held          memory-is-given-up-only-when-asked: 284 actors (promises 19, 76, 137)
held          patch: 163 GETs after a PATCH (promises 97, 136)
held          actors-exist-until-deleted: 288 actors (promises 83, 84, 88, 126, 191)
held          deleted-is-gone: 208 deletions (promises 88, 89, 90, 191, 226)
held          timers: 218 timers (promises 119, 120, 122)
held          tokens: 402 calls with a token (promises 191, 234, 235)
BROKEN        moves-end-no-command: 4 of 627 commands and transfers under a move or a pause (promises 144, 145)
                  the input  of gx2sx3f3tjdqw3mhx75o through node-1 at 209.32 s in registry-hiccups failed with no crash: 500 {"code":"internal","message":"the call ran, but its answer was lost when the sandbox slept or moved: do not repeat it blindly"}
                  the input  of gx2sx3f3tjdqw3mhx75o through node-1 at 210.57 s in registry-hiccups failed with no crash: 500 {"code":"internal","message":"the call ran, but its answer was lost when the sandbox slept or moved: do not repeat it blindly"}
                  the input  of gx2sx3f3tjdqw3mhx75o through node-4 at 213.08 s in registry-hiccups failed with no crash: 500 {"code":"internal","message":"the call ran, but its answer was lost when the sandbox slept or moved: do not repeat it blindly"}
held          no-byte-is-lost-or-repeated: 556 outputs and downloads (promises 58, 146, 148, 149)
held          commands-run-once: 350 commands (promises 147)
held          sandbox-rollback-is-told: 281 commands that follow another (promises 148)
held          service-returns: 24 faults (promises 33, 101, 163, 164, 168, 172)
BROKEN        every-actor-wakes-from-the-store: 2 of 77 actors (promises 60, 130, 178, 200)
                  the last audit failed: call 18968 (request of busy-2 through node-4: 503 not_delivered): checkpoint 2000000000005 does not wake: open checkpoint 2000000000005: open the checkpoint in pack 7bf1f87eca91eb93e9732a2b83b98899/2000000000005-1: read pack 7bf1f87eca91eb93e9732a2b83b98899/2000000000005-1 at 63793: read pack 7bf1f87eca91eb93e9732a2b83b98899/2000000000005-1 from store-4: pack 7bf1f87eca91eb93e
                  the last audit failed: call 18961 (request of holder through node-1: 503 not_delivered): held for 10s and not delivered: node-1 could not wake the actor: start from checkpoint 1000000000011: read kernel state: read pack 7e5fc16d2ba0c8fb7af72a2b83b98899/1000000000005-6 at 9076: stored data is damaged: pack not found. To give up its memory and keep its files, reboot it: POST /v1/actors/holder/reboot, 
held          no-process-dies-unasked: 1 runs (promises 165)
BROKEN        store-is-repaired: 1 of 3 checks of the store (promises 16, 130, 175, 178, 181)
                  at 500.66 s: actor busy-2: read the manifest: read pack 7bf1f87eca91eb93e9732a2b83b98899/2000000000005-1 at 63793: read pack 7bf1f87eca91eb93e9732a2b83b98899/2000000000005-1 from store-4: pack 7bf1f87eca91eb93e9732a2b83b98899/2000000000005-1: stored data is damaged: checksum mismatch: it is damaged, forged, or sealed with another secret: stored data is damaged
actor holder: cannot be read: read memory: read pack 7e5fc16d2ba0c8fb7af72a2b83b98899/1000000000005-6 at 64: stored data is damaged: pack not found
Checked 19 templates and 84 actors. The least count of good copies is 0.
torpor: 2 of them failed the check
held          stops-cleanly: 25 stops (promises 200, 203)
held          full-store-recovers: 10 checks (promises 14, 91, 184, 186)
held          rebuild: 254 rebuilds and their actors (promises 188, 192)
BROKEN        rebuild-keeps-what-was-answered: 3 of 3 changes that were answered just before a rebuild (promises 191)
                  call 15784 (delete of doomed-k7349 through node-2: 204) at 445.64 s in lost-registry-while-the-store-is-away was undone by the rebuild: call 16438 (get of doomed-k7349 through node-3: 200)
                  call 15788 (revoke of None through node-4: 204) at 445.64 s in lost-registry-while-the-store-is-away was undone by the rebuild: call 16439 (get of busy-1 through node-3: 200)
                  call 15786 (create of born-k7350 through node-4: 201) at 445.64 s in lost-registry-while-the-store-is-away was undone by the rebuild: call 16442 (get of born-k7350 through node-1: 404 not_found)
BROKEN        old-registry-serves-no-old-state: 5 of 845 calls to a node on an old registry (promises 2, 3, 189)
                  call 16666 (request of canary-1 through node-3: 200) at 460.78 s in old-registry-under-a-frozen-node has seq 2000000000002, epoch 2000000000003 and count 2000000000000, and lacks the durable call 16594 (request of canary-1 through node-4: 200), which had seq 2000000000002, epoch 2000000000003 and count 2000000000000
                  call 16620 (request of busy-2 through node-3: 200) at 458.67 s in old-registry-under-a-frozen-node has seq 2000000000004, epoch 2000000000005 and count 2000000000000, and lacks the durable call 16595 (request of busy-2 through node-2: 200), which had seq 2000000000004, epoch 2000000000004 and count 2000000000000
                  call 16625 (request of busy-2 through node-3: 200) at 458.81 s in old-registry-under-a-frozen-node has seq 2000000000005, epoch 2000000000005 and count 2000000000000, and lacks the durable call 16595 (request of busy-2 through node-2: 200), which had seq 2000000000004, epoch 2000000000004 and count 2000000000000
held          the-check-itself-ran: 1 runs
The record was then spoiled in 35 ways, and the judge noticed 35.
FAILED
```

## Seed 4

These are the same findings as in seed 3. The `exec` that hung was to an actor that finding 1 had destroyed. It had been given `--wait 60s` for each of its steps and only 140 s in all, so that line proves no hang of its own. It now gets `--wait 20s`.

```
Seed 4: 14751 calls, 1055 commands and transfers, 1522 reports to the witness, 9108 links, 236 actors and 25 faults, in 540 s at a load of 39.
Requests: 5550 answered, 2273 unreached, 697 not_delivered, 239 not_found, 215 dropped, 102 rolled_back, 101 broken, 98 unconfirmed, 53 key_reused, 51 left, 45 forbidden, 42 state_lost, 37 interrupted, 34 unauthenticated, 31 already_ran, 19 bad_request.
held          no-silent-rollback: 70 losses (promises 3, 4, 19)
held          lost-work-is-counted: 144 lost ticks and calls (promises 4, 5)
held          epochs: 3914 pairs of answers (promises 6, 192)
held          numbers-never-fall: 7488 reports (promises 2, 7)
held          saved-is-kept: 3716 answers reported as saved (promises 2, 8, 22, 71, 163, 168, 172, 190)
held          durable: 1076 durable answers (promises 9, 118, 172, 185, 190)
held          lost-is-true: 452 GETs after a rollback (promises 10, 17, 87, 135, 192)
held          saved-in-time: 810 answers (promises 11, 173)
held          hold-is-saved: 4 holds (promises 12, 113)
BROKEN        sandbox-is-saved-while-a-model-streams: 2 of 3 answers of a model to an E2B sandbox (promises 12)
                  o42ybegff5wd7oftfzq4 worked for 16.2 s with no checkpoint, where one is due every 3 s, at 21.21 s
                  o42ybegff5wd7oftfzq4 worked for 13.1 s with no checkpoint, where one is due every 3 s, at 41.93 s in drain, orderly-restart
held          overdue-save-holds-requests: 43 requests behind an overdue save (promises 13, 174)
held          pause-holds-all: 616 pauses (promises 23, 24, 190)
held          one-incarnation: 78 branches (promises 2, 16, 28, 29, 190)
held          takeover: 5 takeovers from a node that still ran (promises 28, 31, 163)
held          at-most-once: 795 repeated ids (promises 36, 46, 47, 136)
BROKEN        once-across-a-rebuild: 9 of 344 ids repeated across a rebuild (promises 36, 193)
                  the id k5522 of busy-2 was delivered again as the seqs [1000000000023, 3000000000008], at 339.48 s and 395.04 s
                  the id k4993 of canary-1 was delivered again after call 10571 (request of canary-1 through node-3: 502 interrupted), at 310.23 s and 322.75 s
                  the id k5356 of canary-1 was delivered again as the seqs [1000000000017, 3000000000001], at 339.29 s and 394.90 s
held          seqs-rise: 4112 deliveries (promises 37, 39, 122, 192)
held          in-order: 1202 requests that waited together at one router (promises 37, 38)
held          one-at-a-time: 4364 deliveries (promises 40)
held          refused-on-time: 909 refusals (promises 51, 52, 55, 57, 167)
held          delivered-on-time: 3784 deliveries (promises 41, 52)
BROKEN        never-dropped: 1 of 10772 calls (promises 53, 59, 185)
                  exec of exec hung at 349.46 s in old-registry-under-a-frozen-node
held          refused-never-runs: 1124 refusals (promises 54, 83, 233)
held          gone-client-is-not-served: 6 clients that left a queue (promises 42)
held          replay-is-the-first-answer: 1509 replays (promises 43)
held          repeats-are-told-the-truth: 1661 answers to repeats (promises 17, 45, 47, 90, 132)
held          last-64-answers-are-kept: 480 repeats of recent requests (promises 44, 136)
held          key-reused: 53 ids with another body (promises 48)
held          expect-rollbacks: 117 calls with Torpor-Expect-Rollbacks (promises 49, 193)
held          headers: 5651 answers (promises 1, 50, 77, 78, 79, 80, 123, 132)
held          errors: 2010 errors (promises 51, 55, 82, 83, 233, 234)
held          intact: 9108 links (promises 15, 18, 60, 61, 62, 63, 71, 98, 130, 133, 135, 138, 226)
held          clocks-and-randomness: 8990 links (promises 66, 67, 68)
held          monotonic-clock-stands-still: 246 sleeps (promises 67, 93)
held          state: 788 GETs (promises 24, 87, 93, 106, 110)
held          drop: 23 drops (promises 27, 95)
held          move: 26 moves (promises 92)
held          prefetch: 61 hints (promises 87, 93)
held          every-rung-is-used: 8 tiers and rungs (promises 60, 95, 217)
held          streams-are-whole-or-broken: 236 streams (promises 58, 115)
held          no-needless-rollback: 2076 pairs of answers (promises 21, 26, 98, 166, 167, 168, 173, 174, 183, 200, 201, 217)
held          gentle-faults-fail-no-request: 986 requests (promises 69, 129, 203)
held          drain: 2 drains (promises 101, 201)
held          turns-go-on-and-repeat-no-call: 11 turns (promises 69, 110, 111, 112)
held          fork-holds-all: 114 copies (promises 125, 126, 127)
held          fork-is-made-once-or-never: 14 repeated or refused forks (promises 127, 128)
held          reboot: 63 reboots (promises 134, 135, 138)
held          memory-is-given-up-only-when-asked: 228 actors (promises 19, 76, 137)
held          patch: 123 GETs after a PATCH (promises 97, 136)
held          actors-exist-until-deleted: 230 actors (promises 83, 84, 88, 126, 191)
held          deleted-is-gone: 154 deletions (promises 88, 89, 90, 191, 226)
held          timers: 193 timers (promises 119, 120, 122)
held          tokens: 281 calls with a token (promises 191, 234, 235)
BROKEN        moves-end-no-command: 4 of 386 commands and transfers under a move or a pause (promises 144, 145)
                  the input  of h7za25ipcvob4ri6zj5f through node-3 at 157.57 s in registry-hiccups failed with no crash: 500 {"code":"internal","message":"the call ran, but its answer was lost when the sandbox slept or moved: do not repeat it blindly"}
                  the input  of h7za25ipcvob4ri6zj5f through node-1 at 158.85 s in registry-hiccups failed with no crash: 500 {"code":"internal","message":"the call ran, but its answer was lost when the sandbox slept or moved: do not repeat it blindly"}
                  the input  of h7za25ipcvob4ri6zj5f through node-2 at 162.22 s in registry-hiccups failed with no crash: 500 {"code":"internal","message":"the call ran, but its answer was lost when the sandbox slept or moved: do not repeat it blindly"}
held          no-byte-is-lost-or-repeated: 426 outputs and downloads (promises 58, 146, 148, 149)
held          commands-run-once: 274 commands (promises 147)
held          sandbox-rollback-is-told: 212 commands that follow another (promises 148)
held          service-returns: 24 faults (promises 33, 101, 163, 164, 168, 172)
BROKEN        every-actor-wakes-from-the-store: 2 of 71 actors (promises 60, 130, 178, 200)
                  the last audit failed: call 14697 (request of busy-1 through node-1: 503 not_delivered): held for 10s and not delivered: node-4 could not wake the actor: open checkpoint 2000000000003: open the checkpoint in pack aa259eb4738c7545a26551c9af6d2f07/2000000000001-2: read pack aa259eb4738c7545a26551c9af6d2f07/2000000000001-2 at 1097656: stored data is damaged: pack not found. To give up its memory and ke
                  the last audit failed: call 14698 (request of sleeper-4 through node-4: 503 not_delivered): held for 10s and not delivered: node-2 could not wake the actor: start from checkpoint 3000000000001: restore the sandbox: attach a volume: read 8192 bytes of the volume at 0: read disk: read pack cb0e3d47a5df520a33f551c9af6d2f07/2000000000001-0 at 439226: stored data is damaged: pack not found. To give up it
held          no-process-dies-unasked: 1 runs (promises 165)
BROKEN        store-is-repaired: 1 of 3 checks of the store (promises 16, 130, 175, 178, 181)
                  at 503.61 s: actor busy-1: read the manifest: read pack aa259eb4738c7545a26551c9af6d2f07/2000000000001-2 at 1097656: stored data is damaged: pack not found
actor exec: read the manifest: read pack 3cb944c132514d645671d8e398a52312/2000000000003-0 at 122400: read pack 3cb944c132514d645671d8e398a52312/2000000000003-0 from store-1: stored data is damaged: the server offers 4260 bytes
actor sleeper-4: cannot be read: read memory: read pack cb0e3d47a5df520a33f551c9af6d2f07/2000000000001-0 at 47477: stored data is damaged: pack not found
actor ta5fm7nqmbj7xlqshb25: read the manifest: read pack ff48639893cad32a2284d8e398a52312/2000000000001-6 at 330020: stored data is damaged: pack not found
Checked 11 templates and 80 actors. The least count of good copies is 0.
torpor: 4 of them failed the check
held          stops-cleanly: 24 stops (promises 200, 203)
held          full-store-recovers: 2 checks (promises 14, 91, 184, 186)
held          rebuild: 231 rebuilds and their actors (promises 188, 192)
BROKEN        rebuild-keeps-what-was-answered: 3 of 3 changes that were answered just before a rebuild (promises 191)
                  call 11879 (create of born-k5511 through node-3: 201) at 339.28 s in lost-registry-while-the-store-is-away was undone by the rebuild: call 12432 (get of born-k5511 through node-2: 404 not_found)
                  call 11881 (revoke of None through node-2: 204) at 339.29 s in lost-registry-while-the-store-is-away was undone by the rebuild: call 12433 (get of busy-1 through node-1: 200)
                  call 11877 (delete of doomed-k5510 through node-2: 204) at 339.28 s in lost-registry-while-the-store-is-away was undone by the rebuild: call 12441 (get of doomed-k5510 through node-4: 200)
BROKEN        old-registry-serves-no-old-state: 3 of 647 calls to a node on an old registry (promises 2, 3, 189)
                  call 12640 (get of sleeper-2 through node-1: 200) at 353.06 s in old-registry-under-a-frozen-node names the checkpoint 2000000000001, after call 12600 (pause?drop=memory of sleeper-2 through node-3: 200) had named 2000000000002
                  call 12692 (get of busy-3 through node-1: 200) at 355.56 s in old-registry-under-a-frozen-node names the checkpoint 2000000000001, after call 12653 (request of busy-3 through node-3: 200) had named 2000000000003
                  call 12702 (request of canary-1 through node-1: 200) at 356.19 s in old-registry-under-a-frozen-node has seq 2000000000002, epoch 2000000000004 and count 2000000000000, and lacks the durable call 12534 (request of canary-1 through node-2: 200), which had seq 2000000000002, epoch 2000000000004 and count 2000000000000
held          the-check-itself-ran: 1 runs
The record was then spoiled in 35 ways, and the judge noticed 35.
FAILED
```

## Seed 5, which was stopped on purpose after 146 s

It was stopped so that the next run could use the final form of the check. So the later rules were not exercised, and the last rule reports the stop.

```
Seed 5: 4511 calls, 496 commands and transfers, 657 reports to the witness, 3618 links, 130 actors and 7 faults, in 146 s at a load of 46.
Requests: 1952 answered, 261 not_delivered, 114 not_found, 34 broken, 32 unreached, 23 forbidden, 18 left, 12 key_reused, 10 unauthenticated, 10 state_lost, 8 bad_request, 4 already_ran, 3 interrupted, 2 unconfirmed, 1 rolled_back.
held          no-silent-rollback: 1 losses (promises 3, 4, 19)
held          lost-work-is-counted: 1 lost ticks and calls (promises 4, 5)
held          epochs: 1442 pairs of answers (promises 6, 192)
held          numbers-never-fall: 3056 reports (promises 2, 7)
held          saved-is-kept: 1381 answers reported as saved (promises 2, 8, 22, 71, 163, 168, 172, 190)
held          durable: 388 durable answers (promises 9, 118, 172, 185, 190)
held          lost-is-true: 26 GETs after a rollback (promises 10, 17, 87, 135, 192)
held          saved-in-time: 585 answers (promises 11, 173)
held          hold-is-saved: 3 holds (promises 12, 113)
BROKEN        sandbox-is-saved-while-a-model-streams: 3 of 3 answers of a model to an E2B sandbox (promises 12)
                  6ddwjxruzfgxvv34k3og worked for 16.2 s with no checkpoint, where one is due every 3 s, at 21.21 s
                  6ddwjxruzfgxvv34k3og worked for 16.1 s with no checkpoint, where one is due every 3 s, at 42.19 s in drain, orderly-restart
                  6ddwjxruzfgxvv34k3og worked for 15.3 s with no checkpoint, where one is due every 3 s, at 63.75 s in freeze-leader-and-store
held          overdue-save-holds-requests: 5 requests behind an overdue save (promises 13, 174)
held          pause-holds-all: 252 pauses (promises 23, 24, 190)
held          one-incarnation: 1 branches (promises 2, 16, 28, 29, 190)
not exercised takeover: 0 takeovers from a node that still ran (promises 28, 31, 163)
held          at-most-once: 251 repeated ids (promises 36, 46, 47, 136)
not exercised once-across-a-rebuild: 0 ids repeated across a rebuild (promises 36, 193)
held          seqs-rise: 1480 deliveries (promises 37, 39, 122, 192)
held          in-order: 407 requests that waited together at one router (promises 37, 38)
held          one-at-a-time: 1605 deliveries (promises 40)
held          refused-on-time: 437 refusals (promises 51, 52, 55, 57, 167)
held          delivered-on-time: 1549 deliveries (promises 41, 52)
held          never-dropped: 4440 calls (promises 53, 59, 185)
held          refused-never-runs: 438 refusals (promises 54, 83, 233)
held          gone-client-is-not-served: 3 clients that left a queue (promises 42)
held          replay-is-the-first-answer: 420 replays (promises 43)
held          repeats-are-told-the-truth: 427 answers to repeats (promises 17, 45, 47, 90, 132)
held          last-64-answers-are-kept: 266 repeats of recent requests (promises 44, 136)
held          key-reused: 12 ids with another body (promises 48)
held          expect-rollbacks: 41 calls with Torpor-Expect-Rollbacks (promises 49, 193)
held          headers: 1986 answers (promises 1, 50, 77, 78, 79, 80, 123, 132)
held          errors: 636 errors (promises 51, 55, 82, 83, 233, 234)
held          intact: 3618 links (promises 15, 18, 60, 61, 62, 63, 71, 98, 130, 133, 135, 138, 226)
held          clocks-and-randomness: 3538 links (promises 66, 67, 68)
held          monotonic-clock-stands-still: 138 sleeps (promises 67, 93)
held          state: 486 GETs (promises 24, 87, 93, 106, 110)
held          drop: 11 drops (promises 27, 95)
held          move: 10 moves (promises 92)
held          prefetch: 41 hints (promises 87, 93)
held          every-rung-is-used: 8 tiers and rungs (promises 60, 95, 217)
held          streams-are-whole-or-broken: 95 streams (promises 58, 115)
held          no-needless-rollback: 1442 pairs of answers (promises 21, 26, 98, 166, 167, 168, 173, 174, 183, 200, 201, 217)
held          gentle-faults-fail-no-request: 813 requests (promises 69, 129, 203)
held          drain: 2 drains (promises 101, 201)
held          turns-go-on-and-repeat-no-call: 11 turns (promises 69, 110, 111, 112)
held          fork-holds-all: 44 copies (promises 125, 126, 127)
held          fork-is-made-once-or-never: 8 repeated or refused forks (promises 127, 128)
held          reboot: 23 reboots (promises 134, 135, 138)
held          memory-is-given-up-only-when-asked: 124 actors (promises 19, 76, 137)
held          patch: 35 GETs after a PATCH (promises 97, 136)
held          actors-exist-until-deleted: 126 actors (promises 83, 84, 88, 126, 191)
held          deleted-is-gone: 67 deletions (promises 88, 89, 90, 191, 226)
not exercised timers: 0 timers (promises 119, 120, 122)
held          tokens: 110 calls with a token (promises 191, 234, 235)
held          moves-end-no-command: 234 commands and transfers under a move or a pause (promises 144, 145)
held          no-byte-is-lost-or-repeated: 161 outputs and downloads (promises 58, 146, 148, 149)
held          commands-run-once: 125 commands (promises 147)
held          sandbox-rollback-is-told: 102 commands that follow another (promises 148)
held          service-returns: 7 faults (promises 33, 101, 163, 164, 168, 172)
not exercised every-actor-wakes-from-the-store: 0 actors (promises 60, 130, 178, 200)
held          no-process-dies-unasked: 1 runs (promises 165)
not exercised store-is-repaired: 0 checks of the store (promises 16, 130, 175, 178, 181)
held          stops-cleanly: 6 stops (promises 200, 203)
held          full-store-recovers: 10 checks (promises 14, 91, 184, 186)
not exercised rebuild: 0 rebuilds and their actors (promises 188, 192)
not exercised rebuild-keeps-what-was-answered: 0 changes that were answered just before a rebuild (promises 191)
not exercised old-registry-serves-no-old-state: 0 calls to a node on an old registry (promises 2, 3, 189)
BROKEN        the-check-itself-ran: 1 of 1 runs
The record was then spoiled in 35 ways, and the judge noticed 33.
MISSED        repeats-are-told-the-truth did not notice, or the record had no case to spoil: a repeat of an undone request is told that it ran
MISSED        timers did not notice, or the record had no case to spoil: a timer is lost
FAILED
```

## Seed 6, with the final form of the check

The machine's load rose above 200 during this run. `sandbox-rollback-is-told` is finding 4, which `kill-node` now aims at. The rules that were broken in seed 3 are the same findings here, but finding 7 did not show. The failures of `gentle-faults-fail-no-request` are the last audits of an actor that finding 2 had damaged.

```
Seed 6: 29655 calls, 983 commands and transfers, 1439 reports to the witness, 10657 links, 227 actors and 25 faults, in 748 s at a load of 220.
Requests: 9111 not_delivered, 6537 answered, 4132 unreached, 630 dropped, 274 not_found, 258 interrupted, 246 unconfirmed, 123 broken, 95 forbidden, 93 key_reused, 81 left, 65 state_lost, 63 already_ran, 43 rolled_back, 41 unauthenticated, 28 bad_request, 13 overloaded.
held          no-silent-rollback: 63 losses (promises 3, 4, 19)
held          lost-work-is-counted: 120 lost ticks and calls (promises 4, 5)
held          epochs: 5171 pairs of answers (promises 6, 192)
held          numbers-never-fall: 10595 reports (promises 2, 7)
held          saved-is-kept: 4947 answers reported as saved (promises 2, 8, 22, 71, 163, 168, 172, 190)
held          durable: 1309 durable answers (promises 9, 118, 172, 185, 190)
held          lost-is-true: 1172 GETs after a rollback (promises 10, 17, 87, 135, 192)
held          saved-in-time: 1237 answers (promises 11, 173)
held          hold-is-saved: 8 holds (promises 12, 113)
BROKEN        sandbox-is-saved-while-a-model-streams: 6 of 6 answers of a model to an E2B sandbox (promises 12)
                  klfqlkhu4mhqiehceu23 worked for 16.1 s with no checkpoint, where one is due every 3 s, at 17.60 s
                  klfqlkhu4mhqiehceu23 worked for 13.1 s with no checkpoint, where one is due every 3 s, at 37.17 s in drain, orderly-restart
                  klfqlkhu4mhqiehceu23 worked for 14.3 s with no checkpoint, where one is due every 3 s, at 218.76 s in cut-leader-and-store
held          overdue-save-holds-requests: 968 requests behind an overdue save (promises 13, 174)
held          pause-holds-all: 781 pauses (promises 23, 24, 190)
held          one-incarnation: 74 branches (promises 2, 16, 28, 29, 190)
held          takeover: 4 takeovers from a node that still ran (promises 28, 31, 163)
held          at-most-once: 1436 repeated ids (promises 36, 46, 47, 136)
BROKEN        once-across-a-rebuild: 5 of 610 ids repeated across a rebuild (promises 36, 193)
                  the id k7407 of busy-2 was delivered again as the seqs [1000000000105, 3000000000010], at 581.77 s and 658.25 s
                  the id k7411 of busy-2 was delivered again as the seqs [1000000000106, 3000000000006], at 581.90 s and 657.72 s
                  the id k7417 of busy-15 was delivered again as the seqs [1000000000014, 3000000000001], at 579.94 s and 656.49 s
held          seqs-rise: 5437 deliveries (promises 37, 39, 122, 192)
held          in-order: 2576 requests that waited together at one router (promises 37, 38)
held          one-at-a-time: 5683 deliveries (promises 40)
held          refused-on-time: 8931 refusals (promises 51, 52, 55, 57, 167)
held          delivered-on-time: 5006 deliveries (promises 41, 52)
held          never-dropped: 22836 calls (promises 53, 59, 185)
held          refused-never-runs: 9710 refusals (promises 54, 83, 233)
held          gone-client-is-not-served: 10 clients that left a queue (promises 42)
held          replay-is-the-first-answer: 1267 replays (promises 43)
held          repeats-are-told-the-truth: 1394 answers to repeats (promises 17, 45, 47, 90, 132)
held          last-64-answers-are-kept: 452 repeats of recent requests (promises 44, 136)
held          key-reused: 94 ids with another body (promises 48)
held          expect-rollbacks: 169 calls with Torpor-Expect-Rollbacks (promises 49, 193)
held          headers: 6658 answers (promises 1, 50, 77, 78, 79, 80, 123, 132)
held          errors: 11533 errors (promises 51, 55, 82, 83, 233, 234)
held          intact: 10657 links (promises 15, 18, 60, 61, 62, 63, 71, 98, 130, 133, 135, 138, 226)
held          clocks-and-randomness: 10530 links (promises 66, 67, 68)
held          monotonic-clock-stands-still: 349 sleeps (promises 67, 93)
held          state: 1307 GETs (promises 24, 87, 93, 106, 110)
held          drop: 67 drops (promises 27, 95)
held          move: 49 moves (promises 92)
held          prefetch: 75 hints (promises 87, 93)
held          every-rung-is-used: 8 tiers and rungs (promises 60, 95, 217)
held          streams-are-whole-or-broken: 276 streams (promises 58, 115)
held          no-needless-rollback: 3102 pairs of answers (promises 21, 26, 98, 166, 167, 168, 173, 174, 183, 200, 201, 217)
BROKEN        gentle-faults-fail-no-request: 182 of 4089 requests (promises 69, 129, 203)
                  call 29360 (request of source-2 through node-3: 502 interrupted) failed at 726.38 s: request 3000000000006 was delivered, but its answer did not get out: load memory at page 6208: read memory: read pack 8c084dc61f77da85d9e85dc671281a78/2000000000003-0 at 508890: stored data is damaged: pack not found. To give up its memory and keep its files, reboot it: POST /v1/actors/source-2/reboot, or torpor act
                  call 29361 (request of source-2 through node-1: 502 interrupted) failed at 726.60 s: request 3000000000007 was delivered, but its answer did not get out: load memory at page 6208: read memory: read pack 8c084dc61f77da85d9e85dc671281a78/2000000000003-0 at 508890: stored data is damaged: pack not found. To give up its memory and keep its files, reboot it: POST /v1/actors/source-2/reboot, or torpor act
                  call 29363 (request of source-2 through node-1: 502 interrupted) failed at 726.73 s: request 3000000000008 was delivered, but its answer did not get out: load memory at page 6208: read memory: read pack 8c084dc61f77da85d9e85dc671281a78/2000000000003-0 at 508890: stored data is damaged: pack not found. To give up its memory and keep its files, reboot it: POST /v1/actors/source-2/reboot, or torpor act
held          drain: 2 drains (promises 101, 201)
held          turns-go-on-and-repeat-no-call: 38 turns (promises 69, 110, 111, 112)
held          fork-holds-all: 97 copies (promises 125, 126, 127)
held          fork-is-made-once-or-never: 17 repeated or refused forks (promises 127, 128)
held          reboot: 91 reboots (promises 134, 135, 138)
held          memory-is-given-up-only-when-asked: 220 actors (promises 19, 76, 137)
held          patch: 165 GETs after a PATCH (promises 97, 136)
held          actors-exist-until-deleted: 219 actors (promises 83, 84, 88, 126, 191)
held          deleted-is-gone: 147 deletions (promises 88, 89, 90, 191, 226)
held          timers: 246 timers (promises 119, 120, 122)
held          tokens: 524 calls with a token (promises 191, 234, 235)
held          moves-end-no-command: 438 commands and transfers under a move or a pause (promises 144, 145)
held          no-byte-is-lost-or-repeated: 375 outputs and downloads (promises 58, 146, 148, 149)
held          commands-run-once: 243 commands (promises 147)
BROKEN        sandbox-rollback-is-told: 1 of 201 commands and rollbacks (promises 148)
                  the print k4238 of ygjtsb5xd6bxgoouokix through node-1 at 306.32 s in kill-node lacks the work of the print k4149 of ygjtsb5xd6bxgoouokix through node-1 at 298.94 s, and no call was told
held          service-returns: 24 faults (promises 33, 101, 163, 164, 168, 172)
BROKEN        every-actor-wakes-from-the-store: 3 of 69 actors (promises 60, 130, 178, 200)
                  the last audit failed: call 29555 (request of source-2 through node-4: 502 interrupted): request 3000000000187 was delivered, but its answer did not get out: load memory at page 6208: read memory: read pack 8c084dc61f77da85d9e85dc671281a78/2000000000003-0 at 508890: stored data is damaged: pack not found. To give up its memory and keep its files, reboot it: POST /v1/actors/source-2/reboot, or torpor
                  the last audit failed: call 29465 (request of rebooted-3 through node-4: 503 not_delivered): held for 10s and not delivered: the actor's ledger of request ids could not be read: read ledger: read pack ae5f15e890e7a94fb4e75dc671281a78/2000000000005-2 at 367985: stored data is damaged: pack not found
                  the last audit failed: call 29396 (request of agent-2 through node-1: 503 not_delivered): held for 10s and not delivered: node-3 could not wake the actor: open checkpoint 2000000000002: open the checkpoint in pack d22cee21549c3d56871c5dc671281a78/2000000000001-1: read pack d22cee21549c3d56871c5dc671281a78/2000000000001-1 at 211035: stored data is damaged: pack not found. To give up its memory and ke
held          no-process-dies-unasked: 1 runs (promises 165)
BROKEN        store-is-repaired: 1 of 3 checks of the store (promises 16, 130, 175, 178, 181)
                  at 711.82 s: actor agent-2: read the manifest: read pack d22cee21549c3d56871c5dc671281a78/2000000000001-1 at 211035: stored data is damaged: pack not found actor rebooted-3: cannot be read: read disk: read pack ae5f15e890e7a94fb4e75dc671281a78/2000000000005-2 at 362582: stored data is damaged: pack not found actor source-2: cannot be read: read memory: read pack 8c084dc61f77da85d9e85dc671281a78/2000
held          stops-cleanly: 23 stops (promises 200, 203)
held          full-store-recovers: 7 checks (promises 14, 91, 184, 186)
held          rebuild: 225 rebuilds and their actors (promises 188, 192)
BROKEN        rebuild-keeps-what-was-answered: 3 of 3 changes that were answered just before a rebuild (promises 191)
                  call 23617 (create of born-k7413 through node-1: 201) at 579.83 s in lost-registry-while-the-store-is-away was undone by the rebuild: call 26347 (get of born-k7413 through node-3: 404 not_found)
                  call 23618 (revoke of None through node-3: 204) at 579.84 s in lost-registry-while-the-store-is-away was undone by the rebuild: call 26352 (get of busy-1 through node-4: 200)
                  call 23615 (delete of doomed-k7412 through node-3: 204) at 579.83 s in lost-registry-while-the-store-is-away was undone by the rebuild: call 26355 (get of doomed-k7412 through node-2: 200)
BROKEN        old-registry-serves-no-old-state: 2 of 726 calls to a node on an old registry (promises 2, 3, 189)
                  call 27098 (get of source-2 through node-2: 200) at 637.14 s in old-registry-under-a-frozen-node names the checkpoint 2000000000002, after call 27054 (request of source-2 through node-1: 200) had named 2000000000004
                  call 27542 (get of source-1 through node-2: 200) at 644.78 s in old-registry-under-a-frozen-node names the checkpoint 2000000000005, after call 27034 (request of source-1 through node-4: 200) had named 2000000000006
held          the-check-itself-ran: 1 runs
The record was then spoiled in 35 ways, and the judge noticed 35.
FAILED
```

## Seed 77, with the final form of the check, run by somebody else

The round `unplug-node-and-old-member` came just after `lost-registry`, so a member got its disk from before the rebuild. The registry then had no quorum until it was next emptied, which matches REG-5.
That broke `service-returns` and `takeover`, and showed RUN-3 as `never-dropped`. It also left a later round with no token to revoke, which is the check's own error at the end.
The other broken rules match CHK-2, CHK-3, CHK-4, CHK-7 and CHK-8.

```
Seed 77: 50160 calls, 1392 commands and transfers, 1474 reports to the witness, 7996 links, 242 actors and 25 faults, in 845 s at a load of 19.
Requests: 33445 not_delivered, 4952 answered, 3766 unreached, 294 dropped, 256 not_found, 250 unconfirmed, 116 left, 88 broken, 60 unauthenticated, 52 key_reused, 51 bad_request, 39 forbidden, 37 already_ran, 31 state_lost, 16 interrupted, 16 rolled_back, 4 si
held          no-silent-rollback: 52 losses (promises 3, 4, 19)
held          lost-work-is-counted: 155 lost ticks and calls (promises 4, 5)
held          epochs: 3537 pairs of answers (promises 6, 192)
held          numbers-never-fall: 6700 reports (promises 2, 7)
held          saved-is-kept: 3412 answers reported as saved (promises 2, 8, 22, 71, 163, 168, 172, 190)
held          durable: 990 durable answers (promises 9, 118, 172, 185, 190)
held          lost-is-true: 342 GETs after a rollback (promises 10, 17, 87, 135, 192)
held          saved-in-time: 475 answers (promises 11, 173)
held          hold-is-saved: 3 holds (promises 12, 113)
BROKEN        sandbox-is-saved-while-a-model-streams: 2 of 2 answers of a model to an E2B sandbox (promises 12)
                  m4pfcstnqal4m4rlzn5b worked for 16.1 s with no checkpoint, where one is due every 3 s, at 12.06 s
                  m4pfcstnqal4m4rlzn5b worked for 15.1 s with no checkpoint, where one is due every 3 s, at 32.00 s in drain, orderly-restart
held          overdue-save-holds-requests: 313 requests behind an overdue save (promises 13, 174)
held          pause-holds-all: 546 pauses (promises 23, 24, 190)
held          one-incarnation: 59 branches (promises 2, 16, 28, 29, 190)
BROKEN        takeover: 1 of 4 takeovers from a node that still ran (promises 28, 31, 163)
                  no other node served the actor of a node that was frozen for 20 s
held          at-most-once: 3048 repeated ids (promises 36, 46, 47, 136)
held          once-across-a-rebuild: 1086 ids repeated across a rebuild (promises 36, 193)
held          seqs-rise: 3687 deliveries (promises 37, 39, 122, 192)
held          in-order: 1225 requests that waited together at one router (promises 37, 38)
held          one-at-a-time: 3925 deliveries (promises 40)
held          refused-on-time: 33320 refusals (promises 51, 52, 55, 57, 167)
held          delivered-on-time: 3400 deliveries (promises 41, 52)
BROKEN        never-dropped: 4 of 44090 calls (promises 53, 59, 185)
                  call 10379 (request of busy-6 through node-3: silent) at 273.22 s in unplug-node-and-old-member got no answer: None
                  call 10421 (request of busy-12 through node-1: silent) at 273.62 s in unplug-node-and-old-member got no answer: None
                  call 10456 (request of copy-k4697-twin through node-1: silent) at 274.11 s in unplug-node-and-old-member got no answer: None
held          refused-never-runs: 33928 refusals (promises 54, 83, 233)
held          gone-client-is-not-served: 5 clients that left a queue (promises 42)
held          replay-is-the-first-answer: 1277 replays (promises 43)
held          repeats-are-told-the-truth: 1338 answers to repeats (promises 17, 45, 47, 90, 132)
held          last-64-answers-are-kept: 538 repeats of recent requests (promises 44, 136)
held          key-reused: 52 ids with another body (promises 48)
held          expect-rollbacks: 103 calls with Torpor-Expect-Rollbacks (promises 49, 193)
held          headers: 5041 answers (promises 1, 50, 77, 78, 79, 80, 123, 132)
held          errors: 36830 errors (promises 51, 55, 82, 83, 233, 234)
held          intact: 7996 links (promises 15, 18, 60, 61, 62, 63, 71, 98, 130, 133, 135, 138, 226)
held          clocks-and-randomness: 7880 links (promises 66, 67, 68)
held          monotonic-clock-stands-still: 216 sleeps (promises 67, 93)
held          state: 689 GETs (promises 24, 87, 93, 106, 110)
held          drop: 21 drops (promises 27, 95)
held          move: 21 moves (promises 92)
held          prefetch: 49 hints (promises 87, 93)
held          every-rung-is-used: 8 tiers and rungs (promises 60, 95, 217)
held          streams-are-whole-or-broken: 208 streams (promises 58, 115)
held          no-needless-rollback: 2042 pairs of answers (promises 21, 26, 98, 166, 167, 168, 173, 174, 183, 200, 201, 217)
held          gentle-faults-fail-no-request: 14944 requests (promises 69, 129, 203)
held          drain: 2 drains (promises 101, 201)
held          turns-go-on-and-repeat-no-call: 12 turns (promises 69, 110, 111, 112)
held          fork-holds-all: 111 copies (promises 125, 126, 127)
held          fork-is-made-once-or-never: 22 repeated or refused forks (promises 127, 128)
held          reboot: 51 reboots (promises 134, 135, 138)
held          memory-is-given-up-only-when-asked: 227 actors (promises 19, 76, 137)
held          patch: 97 GETs after a PATCH (promises 97, 136)
held          actors-exist-until-deleted: 230 actors (promises 83, 84, 88, 126, 191)
held          deleted-is-gone: 153 deletions (promises 88, 89, 90, 191, 226)
held          timers: 135 timers (promises 119, 120, 122)
held          tokens: 245 calls with a token (promises 191, 234, 235)
BROKEN        moves-end-no-command: 11 of 437 commands and transfers under a move or a pause (promises 144, 145)
                  the input of pimyumvxfp474kyyqcxl through node-2 at 63.32 s in registry-hiccups failed with no crash: 500 {"code":"internal","message":"the call ran, but its answer was lost when the sandbox slept or moved: do not repeat it blindly"}
                  the input of pimyumvxfp474kyyqcxl through node-2 at 70.79 s in registry-hiccups failed with no crash: 500 {"code":"internal","message":"the call ran, but its answer was lost when the sandbox slept or moved: do not repeat it blindly"}
                  the input of pimyumvxfp474kyyqcxl through node-2 at 72.97 s in registry-hiccups failed with no crash: 500 {"code":"internal","message":"the call ran, but its answer was lost when the sandbox slept or moved: do not repeat it blindly"}
held          no-byte-is-lost-or-repeated: 550 outputs and downloads (promises 58, 146, 148, 149)
held          commands-run-once: 281 commands (promises 147)
BROKEN        sandbox-rollback-is-told: 3 of 239 commands and rollbacks (promises 148)
                  the print k4192 of 7qmpur24ovvv2vludxk3 through node-4 at 228.61 s in kill-node lacks the work of the print k4106 of 7qmpur24ovvv2vludxk3 through node-4 at 224.63 s, and no call was told
                  the print k3307 of h2wbhr536sn3dnjck2xd through node-1 at 180.88 s in mayhem lacks the work of the make k3123 of h2wbhr536sn3dnjck2xd through node-1 at 170.05 s in full-disk, and no call was told
                  the print k3307 of h2wbhr536sn3dnjck2xd through node-1 at 180.88 s in mayhem went through after call 6451 (resume?node=node-2 of h2wbhr536sn3dnjck2xd through node-3: 200) had shown a rollback, and no call was told
BROKEN        service-returns: 2 of 24 faults (promises 33, 101, 163, 164, 168, 172)
                  at 350.74 s: the cluster was not ready 60 s after unplug-node-and-old-member: {'ready': False, 'members': []}
                  at 480.91 s: the cluster was not ready 60 s after freeze-node: {'ready': False, 'members': []}
BROKEN        every-actor-wakes-from-the-store: 3 of 69 actors (promises 60, 130, 178, 200)
                  the last audit failed: call 50112 (request of busy-8 through node-4: 503 not_delivered): held for 10s and not delivered: node-2 could not wake the actor: open checkpoint 2000000000001: open the checkpoint in pack eb557d6caf3f9975756ff76de00a1
                  the last audit failed: call 50111 (request of busy-15 through node-4: 503 not_delivered): held for 10s and not delivered: node-4 could not wake the actor: start from checkpoint 2000000000001: restore the sandbox: attach a volume: read 8192 by
                  the last audit failed: call 50113 (request of rebooted-1 through node-4: 503 not_delivered): held for 10s and not delivered: node-4 could not wake the actor: open checkpoint 2000000000003: open the checkpoint in pack 7fb5b7cbb325d0eac52bf76de
held          no-process-dies-unasked: 1 runs (promises 165)
BROKEN        store-is-repaired: 1 of 3 checks of the store (promises 16, 130, 175, 178, 181)
                  at 809.57 s: actor busy-15: cannot be read: read disk: read pack c1e987c30d6d0755d17cf76de00a1a20/77-1 at 31905: stored data is damaged: pack not found actor busy-8: read the manifest: read pack eb557d6caf3f9975756ff76de00a1a20/2000000000001-
held          stops-cleanly: 26 stops (promises 200, 203)
held          full-store-recovers: 2 checks (promises 14, 91, 184, 186)
held          rebuild: 218 rebuilds and their actors (promises 188, 192)
not exercised rebuild-keeps-what-was-answered: 0 changes that were answered just before a rebuild (promises 191)
BROKEN        old-registry-serves-no-old-state: 1 of 922 calls to a node on an old registry (promises 2, 3, 189)
                  call 48574 (get of rebooted-2 through node-1: 200) at 782.06 s in old-registry-under-a-frozen-node names the checkpoint 2000000000006, after call 47740 (request of rebooted-2 through node-3: 200) had named 2000000000007
BROKEN        the-check-itself-ran: 1 of 1 runs
The record was then spoiled in 35 ways, and the judge noticed 35.
FAILED
```
