# Checking the frozen promises after the fixes

2027-01-05. Status: a record. Each section describes the code of its commit.

On ecc1796 the check of [the frozen promises](../test/promises/promises.md) broke up to ten rules, and destroyed actors.
Somebody who wrote none of the code or the fixes ran it again with new seeds, added the requests and faults behind the fixed bugs, and ran `check.sh`.
Every run is here, the failures too. No run was repeated to get a pass.

    sudo test/promises/check/run.py --seed 70202
    sudo journal/verify/check.sh

No run was of the last commit. The three seeds broke promises 112 and 144, and under a load of 500 promise 52.

Every node, member and store server was its own process. The machine had 32 cores, and other tests ran on it throughout.
[The check's README](../test/promises/check/README.md) says what was added, and what is still not covered.

**The first two runs, and the trials, had the store server's program of ecc1796 by mistake.** So they lacked this round's patches to SeaweedFS.
The patched program was put in place near the end of the second run, before its last round of faults. The third run had it throughout.

## Seed 70101 on 912a0c3, with the check as it was before the fixes

It **failed**, at a load of 358 that passed 500 at times. It had 35,125 calls, 199 actors and 25 faults, in 893 s.
63 rules held. No actor was destroyed, no saved work was lost, and no id ran twice.

| rule | promises | what the record shows | whose fault |
|---|---|---|---|
| `refused-on-time` | 51, 52, 55, 57, 167 | 7 of 14,566 refusals came 1.07 to 1.26 s after their wait, where 1 s is allowed. | Most likely the load's. All fell within 8 s of `full-disk`, at a load of about 500, when the recorder itself stalled for up to 0.5 s. They came at two moments, on several routers at once, whatever their deadlines. |
| `never-dropped` | 53, 59, 185 | One durable request had no answer when its client gave up after 100 s. | The check's. Its clients insisted for 90 s on changes that now get `unconfirmed`, so the store was away for 108 s. Promise 185 has a durable answer wait for its save. |
| `no-process-dies-unasked` | 165 | `registry-3` "died" 0.14 s after the check had begun to kill the members. | The check's. The member's last line of log is from after that beginning. The watcher read "may end" before the kill, and "alive" after it. |
| `rebuild-keeps-what-was-answered` | 191 | It was not exercised. | The check's. While the store is away a change now gets `unconfirmed`, so none was confirmed. |
| the spoiler of `repeats-are-told-the-truth` | 45 | The judge missed it. | The check's. The spoiler took the last six cases, and in those the record cannot prove a loss. |

## Seed 70202 on ed2cad1, with the extended check

It **failed**, at a load of 343. It had 45,242 calls, 258 actors and 29 faults, in 1,025 s. It played every round of the default, and so the faults of REG-1, REG-2 and REG-3.
Two rules were broken, and all the others were exercised and held. The judge noticed all 43 spoilings. No actor was destroyed, no saved work was lost, and no id ran twice.

| rule | promises | what the record shows | whose fault |
|---|---|---|---|
| `turns-go-on-and-repeat-no-call` | 69, 110, 111, 112 | In 2 of 31 turns a move made the guest repeat an outbound call. | The system's, when a guest is short of processor time. It is a new bug, [NEW-71](bugs/NEW-71.md), and breaks promise 112. |
| `store-is-repaired` | 16, 130, 175, 178, 181 | One of four runs of `torpor store check` did not end in the 180 s that it is given. | Most likely the load's. It began just after a server had been emptied, and checks a busy actor up to 20 times while a copy is missing. It was still reading 180 MB a second. The next check passed, after four more rounds. |

## Seed 70303 on 48785f2, with ten chosen rounds

It **failed**, at a load of 298. It had 33,541 calls, 166 actors and 12 faults, in 699 s. There was no time for every round, so it played these:
`drain`, `heartbeats`, `vacuum-on-full-disks`, `kill-node`, `freeze-node`, `lost-registry-while-the-store-is-away`, `old-registry-under-a-frozen-node`,
`old-registry-and-a-late-store`, `rebuild-beside-old-stores` and `replaced-node-returns`. The judge noticed all 43 spoilings.
70 rules held. No actor was destroyed, no saved work was lost, and no id ran twice. Nothing shows whether a full disk struck a vacuum's last step.

| rule | promises | what the record shows | whose fault |
|---|---|---|---|
| `moves-end-no-command` | 144, 145 | One download of 129 cases failed under two pauses and a move. | The system's. It is a new bug, [NEW-72](bugs/NEW-72.md), and breaks promise 144. |
| `full-store-recovers`, `gone-client-is-not-served` | 14, 42, 91, 184, 186 | They were not exercised. | The choice of rounds. |

## All of `check.sh`, with seed 70404 on c4beb0f

It **failed, with 52 of its 55 parts passed,** in 889 s at loads of 225 to 425. Its data was on a tmpfs, since the disk was short of room.
The first ten jobs began with the old store server's program, and the others had the patched one. All the scenarios of `torpor verify` passed.

| part | what the record shows | whose fault |
|---|---|---|
| `judge-waiting-gentle` | W8: 4 of 449 calls were made twice, and all four carried a secret. | The system's: [NEW-70](bugs/NEW-70.md), which was fixed after this commit. It breaks promise 112. |
| `probe-three` | With all four store servers frozen, a request with a wait of 2 s was delivered at once. Its 200 came after 12.4 s, when they were back. | It is the cost of the fix of [REG-10](bugs/REG-10.md): no answer leaves until the catalog has its id. Promise 52 asks only for delivery or refusal, and holds. The probe's claim asked for more, and has been replaced. It now wants the delivery on time, no answer before the store is back, and then the answer at once or `unconfirmed` within 15 s. |
| `judge-gentle` | R2: rule K1 had 269 cases, where 500 are wanted. No promise was broken. | Most likely the load's. The same part passed in its trial, below. |

## What was mended in the check

No rule convicts less than it did.

- While the store is away, the round makes each change once, and leaves its requests open. So the fault is again shorter than a client's patience.
- `rebuild-keeps-what-was-answered` counts a change that got `unconfirmed` as a case in order. A new spoiler shows that it still convicts one that was confirmed.
- The watcher of deaths reads "may end" again after it has found a process dead.
- The spoiler of `repeats-are-told-the-truth` first takes the cases in which the loss had shown. The judge then notices it in the record above.

## Trials of the machinery

These ran on 912a0c3 at loads of 100 to 520, to see that the scripts work in a network namespace with no route out. None needed a change.

| part | result |
|---|---|
| `probe.py one` | None of 71 claims failed. |
| `recovery lone` | It passed, with 4,967 calls and 7 faults. |
| `features gentle` | It passed, with 8,750 calls and 15 faults. |
| `waiting waiting-gentle` | It **failed** rule W8, which is promise 112: 3 of 448 calls were made twice. That is a new bug, [NEW-70](bugs/NEW-70.md), which a fix had made common. 64d02df fixes it. On 0f291af, at a load of about 300, this part passed, and none of 439 calls was repeated. |
| `replaced-node-returns`, alone | No rule was broken. The replaced node stopped 0.2 s after its link returned. |
