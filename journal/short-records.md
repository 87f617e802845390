# Short records of clients, for format 9

2027-01-10. Status: a record.

A model that wrote none of the code recorded clients under faults, and judged the records against [the promises](../test/promises/promises.md).
No confirmed data was lost, no answer was wrong, and no request was overtaken. **One node stopped by itself with no cause, and that is open.** The last run was cut off before its last audit.

    sudo make check-promises CHECK='--seed 5506 --rounds drain,orderly-restart,stop-while-the-store-is-away,kill-node,freeze-node,cut-node-one-way,cut-node-from-one-kind,kill-node-of-sleepers,kill-node-keeper-and-anchor,kill-node-under-open-requests,backup-beside-a-lost-machine,mayhem,silent-nodes-under-load'

## Every run

Each had 8 cores of a crowded machine of 32, with its disks in RAM. Seeds 5504 and 5505 ran side by side, and 5505 also beside the first three minutes of 5506.
None of them passed as a whole, since chosen rounds leave rules with no case. None was repeated.

| seed | code | calls | requests for guests | faults | s | load at the end | s that the recorder stood still | rules |
|---|---|---|---|---|---|---|---|---|
| 5501 | d4d83651 | 25,385 | 14,099 | 18 | 708 | 104 | 19 | 92 held, none broke, 23 had no case |
| 5502, 5503 | d4d83651 | | | | | | | Ended after about 20 s, to build newer code. They were not judged. |
| 5504 | 212d434d | 4,282 | 2,389 | 3 | 165 | 96 | 38 | A trial of the new clients, ended before its audit. Only `the-check-itself-ran` broke, for that. |
| 5505, the lighter load | 212d434d | 11,368 | 8,392 | 19 | 300 of faults | about 170 | 116 | 82 held, and 4 broke |
| 5506 | 5dc451ad | 27,285 | 15,822 | 16 | 657 | 135 | 44 | 88 held, 3 broke, 26 had no case |

Seed 5501 played the rounds of the command above, with `holds-on-the-move`, `crash-between-two-cuts` and `cut-node` in place of `cut-node-one-way`, `kill-node-of-sleepers` and `kill-node-keeper-and-anchor`.
Seed 5504 played `kill-node` and `freeze-node`. The lighter load is an older checker with rewinds, exports, tenants and old or empty disks, which is not in the repository.

| cases that held | 5501 | 5506 |
|---|---|---|
| durable answers | 1,860 | 1,776 |
| losses that were counted | 42 | 57 |
| repeated ids | 1,397 | 1,506 |
| syncs that a handler's outbound call confirmed | no client | 129 |
| split requests that are in `lost` and `in_part` | no client | 28 |
| concurrent requests in `in_part` | 19 | 12 |
| pairs in order, at 100 ms | 6,790, of which 3,405 across routers | 7,814 |
| refusals because a later request had passed | 53 | 52 |
| actors of silent nodes that were not rolled back within 4 s | 12 | 9 |
| backups, restores and restored actors | 55 | 1, with no restore |

The lighter load judged 551 pairs across routers, and **none was out of order.** On b213b34e it had found 142 of 1,788.

## What broke

### A node took the registry for an old one, and stopped

This broke `no-process-dies-unasked` with seed 5506, and so promise 165. It also broke `never-dropped` for 279 of 25,611 calls. All of those went to that node in the 16 s until it was started again.
**The product is at fault.** No disk was put back, and the three members never all restarted. No rule of data broke.

| s, in `mayhem` | event |
|---|---|
| 28 to 35 | registry-2 is frozen. |
| 34.8 | node-4 serves, after a kill. |
| 35 to 41 | node-4 is frozen, and its lease runs out. |
| 36 | registry-1 is killed, and started again. |
| 41.2 | node-4 takes a new lease. |
| 42.7 | It logs "stopping at once, and saving nothing", since the registry "may have lost this process's last writes". |

The error is `errWriteLost`, of `internal/registry/unrecorded.go`, which is as it was in b213b34e. The rest is by reading, and was not reproduced.
The node's last write was probably compacted away, so it looked for a member that it knew to have lasted. It had run for under a second, and may have known only registry-1.
`meetMembers` waits up to 5 s for every member before it learns any, and one was frozen. It now learns each member as it answers (`TestAClientLearnsAMemberWhileAnotherIsFrozen`).
That narrows the gap, and is not proved to be the cause, so the known issues keep a line.

### The rest

| seed | rule | cases | cause |
|---|---|---|---|
| 5506 | `the-check-itself-ran` | 1 | Its time ran out, and it was ended in the last of the four silences. |
| 5505 | two rules that `lost` has no request which the guest still has | 9 | They were two concurrent requests, and each case is in `in_part`. That checker predates the field. |
| 5505 | `only-a-sent-id-is-spent` | 1 | An imported actor replayed its source's answer, with the same bytes, as promise 446 now says. |
| 5505 | `late-service-with-one-of-each-down` | 1 | A passed request was refused after 1.2 s, as promise 714 says. |

No rule of time was broken by the machine's load.

## What was not judged

**Seed 5506 has no last audit, check of the store, weighing or restore.** So only seed 5501, on older code, judged `every-actor-wakes-from-the-store`, `timers`, `store-is-repaired`, `garbage-is-collected` and the restored actors.
The judge also failed on that record with a `KeyError`, since six calls that had reached guests were still open, and so not recorded. The rules were then applied by hand, with those six added as calls with no answer. That record was not spoiled.
The judge should do this by itself for a record that was cut off.

Only seed 5501 had cases for `hold-goes-on` and `pause-ends-a-hold`. Neither long run had one for these 20:

- `rebuild`, `once-across-a-rebuild`, `rebuild-keeps-what-was-answered`, `no-store-confirms-nothing`, `old-registry-is-refused`, `old-registry-serves-no-old-state`, `old-store-confirms-nothing`, `replaced-node-answers-nothing`.
- `full-store-recovers`, `heartbeats-keep-nobody-out`, `held-actors-need-no-leader`, `silent-node-is-given-up-early`, `last-node-is-not-drained`, `work-in-the-log-is-counted`.
- `slow-reader-gets-its-body`, `late-pause-ends-no-hold`, `refused-pause-ends-no-hold`, `refused-e2b-call-did-nothing`, `timer-job-runs-to-its-end`, `withdrawn-timer-does-not-fire`.

The judge noticed 72 of 91 spoilings of seed 5501. The other 19 are of rules that had no case. No round has a second signal, `backup release`, or a check of `/readyz` in a partial cut.

## Changes to the check

The edits for `in_part`, short stalls and backups had never been run, and needed no mending. These changes each make it stricter, and have had no second reader.

| change | why |
|---|---|
| Two guests sync and call out before their responses, and often crash. Two new rules judge them. | No client had a request split, so the main fix of format 9 was not judged. |
| Order across routers is judged at 100 ms, for concurrent requests too, and two clients send to any router 140 ms apart. | It was judged at 200 ms, which is twice the stated bound. |
| `lost-is-true` excuses a seq in `in_part` only if it was not answered, and its guest syncs. | It had excused every such seq. |

The list gains promises 700 to 724: the failure model, split requests, order, stops, stalls, partial cuts and restores. Promises 4 and 19 name new weakenings, and 300, 311 and 456 say more.
No test was found for 712, that a split request still holds up the next.
