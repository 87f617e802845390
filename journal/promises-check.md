# Checking the frozen promises after the fixes

2027-01-05. Status: a record. Each section describes the code of its commit.

On ecc1796 the check of [the frozen promises](../test/promises/promises.md) broke up to ten rules, and destroyed actors.
Somebody who wrote none of the code or the fixes ran it again with new seeds, added the requests and faults behind the fixed bugs, and ran `check.sh`.
Every run is here, the failures too. No run was repeated to get a pass.

    sudo test/promises/check/run.py --seed 70202
    sudo test/verify/check.sh

[A second check](#the-second-check-after-the-later-fixes), [a third](#the-third-check) and [a fourth](#the-fourth-check) follow this one. [The eleventh](#the-eleventh-check) is the latest, and [the very first runs](promises-first-check.md) have an entry of their own.
Models wrote every one of these checks, and read every record.

No run was of the last commit. The three seeds broke promises 112 and 144, and under a load of 500 promise 52.

Every node, member and store server was its own process. The machine had 32 cores, and other tests ran on it throughout.
[A table below](#rounds-that-were-added-for-fixed-bugs) says what was added, and [the check's README](../test/promises/check/README.md) what is still not covered.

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

# The second check, after the later fixes

Somebody else, who wrote none of the code, the fixes or the earlier mends, extended the check and ran it. Every run is here, and none was repeated to get a pass.
Other tests ran on the machine throughout. The store server's program was built from the patches of each run's commit.
The commits named are those of the product, with the check's own changes on top. No run was of the last commit.

The runs found two bugs: [NEW-181](bugs/NEW-181.md), which is fixed, and [NEW-182](bugs/NEW-182.md), which cost one actor its use, and has been fixed since.
No run after the fixes lost saved work, hid a rollback or ran an id twice.

## Seed 80101 on 9517097, with every default round

It **failed**, at a load of 276 that was near 400 for most of the run. It had 80,117 calls, 282 actors and 35 faults, in 1,720 s, among them those of REG-1, REG-2 and REG-3.
Of 79 rules, 74 held and 5 were broken. The judge noticed all 49 spoilings.
The run's own judge raised an exception on a deleted actor's timer calls, so its record was judged again once that was mended. The long stop took 135 s here, and not 170 s.

| rule | promises | what the record shows | whose fault |
|---|---|---|---|
| `every-actor-wakes-from-the-store`, `guest-whose-server-died-is-not-saved` | 19, 60 | One guest was saved while it died, and crashed at every later wake. The second rule looked only for a 502 at first, and was then taught to see this too. | The system's: NEW-182. |
| `full-store-recovers` | 186 | One of eight durable requests was refused for the whole two minutes. | The load's. Saves went on 14 s after the deletions, and that actor made about 20 checkpoints in the two minutes. It is the most popular one, and each refusal named its queue or the lack of a worker. |
| `turns-go-on-and-repeat-no-call` | 111, 112 | One turn of 46 had not ended when its client gave up, 20 s after a move. It ended 0.3 s later, and repeated no call. | Most likely the load's. The turn met a move and then a drain, and once took 14 s from one call to the next. |
| `no-byte-is-lost-or-repeated` | 146 | One command of 404 was ended by its own alarm of 150 s. No byte was wrong. | Most likely the load's. One node of four was out, and the sandbox slept three times for 20 s or more, as one does that gives way. Whether the new bounds on RAM make that more common was not measured. |

## Seed 80202 on 0bbf400, with nine chosen rounds

No rule was broken, at a load of 287. It had 30,416 calls, 128 actors and 11 faults, in 642 s. It counts as **failed**, since the choice of rounds left 5 rules not exercised, and 3 spoilers with no case.
It played `drain`, `kill-node`, `lost-registry-while-the-store-is-away`, `old-registry-under-a-frozen-node`, `old-registry-and-a-late-store`,
`rebuild-beside-old-stores`, `long-stop-while-the-store-is-away`, `store-is-put-back` and `replaced-node-returns`.

## Seed 80404 on ff15209, with three chosen rounds

This was for the fix of NEW-181, and played `holds-on-the-move`, `drain` and `kill-node`. It had 3,407 calls and 455 commands and transfers, in 118 s at a load of 207.
No rule was broken, and no stream ended with the stray field. It counts as **failed**, since 12 rules were not exercised, and 6 spoilers had no case.

## All of `check.sh`, with seed 80303 on 9517097

It **failed, with 53 of its 55 parts passed,** in 1,054 s at loads of 250 to 470. Its data was on a tmpfs. `probe-three`, `tight` and all the scenarios of `torpor verify` passed.

| part | what the record shows | whose fault |
|---|---|---|
| `judge-cluster` | P5: "a sound router dropped a call", once in 3,579. The client had the header. The actor's node was cut off 0.4 s after the request was sent, and the body was broken off 5 s later. | The judge's. Promise 58 asks for just that, and this judge takes any broken body for a dropped call. It was not changed, so it can fail so again. |
| `judge-gentle` | R2: rule K1 had 191 cases, where 500 are wanted. No promise was broken. | Most likely the load's. It failed in the same way in the first check, so no whole run of `check.sh` has passed this part since the fixes. |

## Trials of the new rounds

Seed 80001 played the six new rounds and one old one on 1d1dda9, **before** the fixes that they are for, at loads of 100 to 230. It was ended by hand after its last round.

| rule | what the record shows | whose fault |
|---|---|---|
| `old-store-confirms-nothing` | Three creations got 201 on the old store. The cluster then refused its real store, which also broke `service-returns` and one last audit. | NEW-41, as it should. |
| `hold-goes-on` | An actor stopped ticking after a move that was refused. | Most likely KNO-8, as it should. |
| `every-actor-wakes-from-the-store` | A guest whose server had died crashed at every wake. | NEW-20, as it should. |
| `moves-end-no-command` | 7 of 281 streams ended with a stray field. | The system's: NEW-181, which a fix had caused. |
| `store-is-repaired` | The templates' packs had two copies after `rebuild-without-a-store`. | Most likely the load's. It seems that one run of `store check` began just after the loss, and used up the 90 s. The next check passed. |
| `actors-exist-until-deleted`, `deleted-is-gone`, `the-check-itself-ran` | The last listing was missing. | The ending by hand. |

`stop-keeps-unsaved-work` held there, though NEW-130 was not fixed: 135 s was less than the old limit of 150 s. The round now lasts 170 s, and has not been seen to fail on the old code.
`probe.py three` was also tried alone, before the fixes to holds and saves. None of its 46 claims failed.

## The second reading of changed checks

| change | verdict |
|---|---|
| Each change is made once while the store is away. | **It convicted less.** No repeat was made, so a repeat that was wrongly confirmed could not show. Each change is now made twice. |
| `unconfirmed` counts as a case in order. | It convicts the same records. It only ends "not exercised". |
| The watcher reads "may end" again. | It is as strict, but for a process that dies in the instant before it is killed. |
| The spoiler of `repeats-are-told-the-truth` sorts its cases. | It is as strict. The rule is unchanged. |
| `probe-three` has a new claim for a request while the store is frozen. | It is as strict as promise 52 and the wait for the catalog demand: delivery in time by the guest's clock, no early answer, and a replay. But its store is back after 12 s, so it cannot show that the wait is bounded. `bounded_wait_for_the_store` now does. |
| The mode `tight` is in `check.sh`. | Its workload and its judge are those of ecc1796. |

The limit on a whole run rose from 25 to 32 minutes, for six more rounds. `deleted-is-gone` now leaves out timers' calls, on which it raised an exception.

# The third check

2027-01-06. Somebody who wrote none of the code or the checks ran the check once, unchanged. Other tests ran on the machine throughout.
The run was not of the last commit: it came before that day's fixes, among them that of NEW-182.

The whole machine stood still three times, for 36.6, 33.3 and 38.5 s, from 928, 1,414 and 1,540 s. The recorder of another cluster saw the same three stalls.

## Seed 90101 on 80900ed0, with every default round

It **failed**, at a load of 150 that passed 200 at times. It had 62,890 calls, 311 actors and 35 faults, in 1,752 s.
Of 79 rules, 73 held and 6 were broken. The judge noticed all 49 spoilings. No rollback was hidden, and no id ran twice. One actor needed a reboot, which gives up its memory.

| rule | promises | what the record shows | whose fault |
|---|---|---|---|
| `every-actor-wakes-from-the-store`, `guest-whose-server-died-is-not-saved` | 19, 60 | One guest was saved while it died, and crashed at every later wake. That happened at two of its checkpoints. | The system's: [NEW-182](bugs/NEW-182.md). |
| `one-incarnation` | 28, 29 | Two of 134 branches, both of one actor, seemed to grow after they had been left. | The judge's. A checkpoint was cut in the middle of a tick, after the guest had read its clock. The next incarnation finished that tick 40 s later, and the judge orders ticks by that first reading. A copy of the judge that orders them by the second finds no fault in the record. The judge was not changed, so it can fail so again. |
| `takeover` | 31 | No other node answered for the actor of a frozen node within the 20 s. | Most likely the load's. The actor was taken from that node after 4.7 s, and the node's own answer was fenced. Four requests then found no free worker or RAM within their 2 s. The next was delivered on another node, and its answer came after the 20 s. |
| `refused-on-time` | 52 | 46 of 22,680 refusals were late: 39 by over 30 s, and 7 by 1.14 to 2.01 s, where 1 s is allowed. | The 39 spanned the machine's first standstill. The 7 are most likely the load's. All came within 70 s, around `freeze-node`, in which the recorder itself did not run for 18 s. That was not proved. |
| `clocks-and-randomness` | 66 | In 19 of 17,197 links the boot clock had not moved as the wall clock had. | Most likely the machine's. They are dated within 45 s of its first standstill. The host's own boot clock was not recorded. |

## Another load, with a checker of its own

Five runs on dc856945 and 80900ed0 had about 52,000 calls, 574 audited actors and 361 faults, two at a time. Those were kills, freezes, stops, drains, one-way cuts, resets, lost packets, old and empty disks, and nine rebuilds.
None lost saved work, hid a rollback, ran an id twice, broke the order, or gave a wrong fork. The scripts are not in the project.

| what was seen | whose fault |
|---|---|
| Ten requests were seen by their guests 1.2 to 3.0 s after they were sent, with waits of a few seconds at most, and so over a second late. | It is not known. The guest's clock also counts its page faults, and the load was 150 to 600. |
| One registry member ended with nothing in its log, just after another had been killed. | It is not known. Every failure of a member prints its cause, so a signal is likeliest. It did not happen again in 88 such restarts. |
| A guest that exited in the middle of a durable answer's body crashed at every later wake. | It is the limit that [api.md](../docs/api.md#sleep) describes: the checkpoint for the header already held the exit. |

Single scenarios found four bugs, each of which repeated and had a control.

| promises | what a user sees |
|---|---|
| 106, 121 | A timer's call whose answer goes on for over 15 s is hung up on, and its actor sleeps in the middle of that work. Its other timers wait meanwhile. |
| 119, 124 | While the store is away for 12 s, a guest that sets the same 20 timers in each response has the later settings refused. |
| 11 | A guest that breaks off a few responses a second has other requests unsaved for 15 to 31 s, with `--checkpoint-every` at 10 s. |
| 44 | A durable answer whose first checkpoint failed takes two of the 64 places for kept answers. |

# The fourth check

2027-01-06. Somebody who wrote none of the code or the checks added six rounds, two kinds of request and two rules, and ran the whole check once.
[The check's README](../test/promises/check/README.md) lists them. The limit on a whole run rose from 32 to 35 minutes for them. Other tests ran on the machine throughout.
Every run is here. None was of the last commit: the product was that of 6b473952, which lacks the fixes of NEW-375, NEW-310 to NEW-317 and all later ones.

## Seed 100101 on 6b473952, with every default round

It **failed**, at a load of 65 that was well over 100 at times. It had 62,726 calls, 511 actors and 39 faults, in 1,341 s.
Of 81 rules, 76 held, 3 were broken and 2 were not exercised. The judge noticed 51 of 53 spoilings, and the other two had no case.
No saved work was lost, no rollback was hidden, no id ran twice, and every actor woke from the store at the end.

| rule | promises | what the record shows | whose fault |
|---|---|---|---|
| `store-is-repaired` | 16, 175, 181 | Two of five checks of the store had not passed within their 90 s. One followed an emptied server, and failed 23 actors or templates after 94 s. The other followed `rebuild-without-a-store`, and failed 10 after 169 s. The next check after each passed. | **It is not known.** The recorder kept only the end of the command's output, which was its log. Most likely repair had not yet made the third copies: see seed 100103. The promise names no time, but the cluster may then have been short of a copy for minutes. |
| `the-check-itself-ran` | | The check's own disk of 10 GiB was full when `store-is-put-back` copied the stores, which ended the run. | The check's: 9.3 GiB were in use, with its earlier copies. Whether the store also held more garbage than it should after eight rebuilds was not measured. |
| `deleted-is-gone` | 88, 89 | The actor `beat` was "listed at the end". | The check's. That round deletes it, and ended before it made its own listing. So the last listing was older than the deletion. |
| `old-store-confirms-nothing`, `replaced-node-answers-nothing` | 28, 29, 191 | They were not exercised. | The early end. Seed 100102 played their rounds. |

The check now has a disk of 16 GiB, and records each run of `store check` with its findings. No limit of a rule was changed.

## The shorter runs

All but the first had the change that fixes [NEW-375](bugs/NEW-375.md). The first two count as failed, since their choice of rounds left rules not exercised.

| run | result |
|---|---|
| Seed 100001, before the whole run, with five of the new rounds | No rule was broken in 11,330 calls. Under the load a node's stop outlasted the timers' jobs, so `timer-jobs-beside-a-stop` could show nothing, there or in the whole run. It is now played after the load. |
| Seed 100102, with that round and the two that the whole run had missed | No rule was broken, and the rules of all three were exercised. |
| Seed 100103, with an emptied store server and a blackout, to explain `store-is-repaired` | It passed the three rules that were judged. The first `store check` took 43 s, and failed for packs with two good copies. The second began a second later, and passed in 5 s. So one run that begins during the repair can use up most of the time. |
| `timer-jobs-beside-a-stop` on an idle cluster | Without the change, 4 of 12 jobs were cut, which is NEW-375. With it, none of 12 was. |
| An attack on the catalog's eras, 31 times, whose script is not in the project | The writer's link to the store was cut, it was frozen just after clients had asked it for changes, and all the members went back. The others confirmed durable writes, the link and the writer returned, and the registry was lost and rebuilt. No confirmed write or change was lost, and no unconfirmed deletion came back. How often a late segment really arrived was not measured. |

## The second reading of f53f4bd1

That commit had `one-incarnation` date every link by its second reading of the clock. That is right for a tick, but **it convicted less for a request.**
A fenced incarnation could make a link between the two readings of its successor's first request, which were up to 0.8 s apart in seed 100001.
No checkpoint is cut before a response has begun, so both readings of a request now count. The judges from before that commit and from now both notice a new spoiler, and that commit's does not.

## The second reading of d6d9aff6, ac7c3bce and 34b4f48a

Somebody who wrote none of those changes read them. Two allowances for pipelined requests were too wide, and have been mended. No older kind of request is judged less strictly.

| change | verdict |
|---|---|
| A pipelined request owes no answer before the one ahead of it has ended. | That is right for a refusal. But **it also excused a late delivery,** which HTTP does not force, and promise 52 forbids. Now only `refused-on-time` allows it. A delivery that was spoiled to be 15 s late passed before, and is now noticed. Seed 100101 still passes both rules: none of its requests needed the allowance. |
| It owes none if that one ended the connection. | **It excused too much.** If the first request had reached nobody, the second made a connection of its own, and could be dropped there unnoticed. It is now judged like any other. This mend has not been through a run. |
| `one-incarnation` counts both readings of a request's clock. | It is stricter. |
| The limit on a whole run is 35 minutes, and was 32. | It is as strict. The six new rounds took about 140 s of those 180. No rule's own limit changed. |
| The disk has 16 GiB, and had 10. | It is as strict, since the rounds that fill it first shrink it to what is in use. No rule bounds the store's garbage, and the smaller disk did so only by accident. |
| A command's log is left out of its recorded failure. | It is as strict. The exit code alone decides. |
| There are six more rounds, and two more rules. | They only add cases. An old seed now gives another order of rounds. |
| 34b4f48a | It changes only this file. |

## Why seed 100101 broke `store-is-repaired`

The findings of those two runs of `torpor store check` are lost, but the store servers logged the reads that the command gave up, with their packs.
They show that **each run had failed a template at its start, and was then too slow for the check to start another.** Most likely the template still lacked its third copy.

- The command checks the templates first, and once. If one fails, every actor's check reads all of that template again, which is about 300 MB. It does so once more each time that a failing actor's head moves, up to 20 times.
- Through both failures the command read the templates' packs until its last seconds. In the run that passed between them, which took 47 s, no such read was logged.
- The first runs began 15 s and 3 s after a server had come back empty, when the templates could hardly have had their third copies. A finding stands, however long ago repair has mended it.
- The check starts no run after 90 s. These ended after 94 s and 169 s, so their verdicts were the last. Seed 100103 shows the same with its findings, but there the time was enough for a second run.

Repair was at work: in those minutes the nodes logged no failure of it but during one node's cut, and the emptied server's ballast shows that it had grown large after 50 s and 20 s.
When the last copy was made is not in the record, nor whether an earlier, shorter run came before either of these. So no broken promise is shown, and no bug is filed.
By reading, such a run can also fail a sound, busy actor with "its head moves too fast", which would break promise 181. That and the rereading have since been shown and fixed: [NEW-500](bugs/NEW-500.md).
The rule is unchanged, so it can fail so again. It should wait for `torpor ready`, which now waits for the filling, before its first run, and within the same 90 s.

## The second reading of 6276090c

Somebody who did not write that commit read its two mends, and ran neither. **Both are right, and neither excuses anything that was convicted before.**

- `lateness` has two callers. `refused-on-time` passes the request's turn, and so judges as it did. `delivered-on-time` no longer does, so its limit can only be earlier.
- The recorder now gives a turn, and excuses a drop, only if the first request left a spare socket. `connect` shares the connection on just that condition.
  The spare is set before either can look at it, and is never cleared, so the two always agree.

# All of `check.sh`, with seed 100606 on ac7c3bce

2027-01-06. Somebody who wrote none of the fixes ran it once, unchanged, in a network namespace with no route out. No part was run again.
It was not of the last commit. Other tests ran beside it. The load on 32 cores rose from 96 to 770, and was 250 to 400 for most scenarios.

It **failed, and was not finished:** 43 parts passed and 11 failed, in 22 minutes. Of 30 scenarios, 26 passed.
For lack of time we kept it from starting its last two parts. We then ran `verify-restart` once by hand, with the same build and seed,
and it passed. **`go-tests`, which is `make test-strict`, was not run.**

No record shows lost saved work, a hidden rollback, an id that ran twice, or a wrong byte. It broke promises 20, 52 and 53.

| part | what the record shows | whose fault |
|---|---|---|
| `probe-one` | A guest that exits at every wake spent four ids in its three exits, since it answered one request first. The other 70 claims held. | The system's, by the letter of promise 20: [NEW-420](bugs/NEW-420.md). |
| `verify-crash-in-move` | Six requests hung before any fault, and one was begun late. | The system's, on a swamped machine: [NEW-421](bugs/NEW-421.md). |
| `verify-kill`, `verify-rolling`, `verify-ladder` | Five, two and four requests were begun late by their guests. In `kill`, one failover also took 8.8 s, where the bar is 6.5 s (promise 262, which is not asserted). | NEW-421. The slow failover is most likely the load's. |
| `probe-crashes` | **It did not finish.** The limit of 11 minutes ended it after 611 of 1,060 crashes, so its claims were not judged. All 1,222 calls had 200. | The load's. No call took over 5.3 s. |
| `probe-store`, two claims | `/mapped` got `unconfirmed` during the store's outage, and later crashed its guest. | The probe's. Its `/fill` had been refused, since the guest was not listening after 10 s, and the probe went on. Without that call `/mapped` throws. So that case was not checked. |
| `probe-store`, one claim | On a capped store, 18 of 53 answers took over 4 s besides the guest's own time, and at most 6.6 s. | Most likely the probe's. By `Server-Timing` all were delivered within 3.5 s. The claim also counts an answer's wait for the catalog, which is on that capped store. |
| `judge-harsh`, S2 | The last name in a command's list was another command's. No name was there twice. | The judge's. The other command had been sent before the whole cluster was killed, and most likely went on from its checkpoint. |
| `judge-harsh`, L1 and L2 | A follower saw one line twice, before and after its node was cut off. All other readers saw it once. | Most likely the judge's. The line is of the last note that the rollback kept. A checkpoint between making that note and printing it has the next incarnation print it again. |
| `judge-harsh`, P5 | The client gave up after 44 s on a request that sets a timer. The guest had it after 0.5 s. | Most likely the load's. The registry was slow, the catalog lost its writer, and no node answered a durable request for about 20 s. An answer may wait a minute for that. |
| `judge-harsh`, K5 | 50 calls to end the drain of node-4 got 404. | The judge's. That node had been killed, and was not yet back. |
| `judge-cluster`, C2 | One prefetch got `unconfirmed` after 4 s, with no fault. | The load's. The registry's members logged slow reads and syncs just then. |
| `judge-gentle`, P5 | Two refusals were late. A `GET` of an actor was also refused after 4.4 s, since the registry did not answer. | NEW-421 for the two. `Torpor-Wait` is about delivery, and a `GET` delivers nothing. |
| `judge-gentle`, D2 | Four calls failed in a way that is not allowed. The judge printed three. Two were streams that the client gave up after 11 s, while the registry's members restarted. One was the 404 of a repeated deletion, after `unconfirmed`. | The streams are most likely the load's: their guest had them within 3 s. The 404 is right. The fourth seems to be a third such stream. |
| `judge-gentle`, S4 | A command through E2B's SDK ended with `resource_exhausted`, since its sandbox's save was overdue while store servers restarted. | Most likely the load's. Promise 13 asks for that refusal, and no move caused it. |
| R2, in `judge-harsh`, `judge-gentle` and `judge-waiting-harsh` | S3 had no case through the SDK, K1 had 406 of 500, W9 had 2 of 3, and P3 had 6 streams of 20. Nothing else failed in `judge-waiting-harsh`. | Most likely the load's. Those rules were too little exercised. |

# All of `check.sh`, with seed 110101 on d9b832ae

2027-01-06. Somebody who wrote none of the code ran it once, unchanged and to its end, in a network namespace with no route out. No part was run again.
It was not of the last commit. Other tests ran beside it. The load on 32 cores was 3 at the start, 273 at the median and 398 at most.

It **failed, with 53 of its 56 parts passed,** in 1,518 s. Every probe, all nine judges and `make test-strict` passed, and so did 28 of the 31 scenarios.
No record shows lost saved work, a hidden rollback, an id that ran twice, or a wrong byte. By the guests' clocks it broke promise 52.

| part | what the record shows | whose fault |
|---|---|---|
| `verify-ladder` | A request with a wait of 10 s was begun by its guest 18.8 s after it was sent. By its `Server-Timing` it was held for 8.1 s. | The system's, on a swamped machine: [NEW-421](bugs/NEW-421.md), promise 52. |
| `verify-crash-in-move` | Three such requests were begun after 14.6, 16.2 and 23.4 s. None was held for more than 9.3 s. | NEW-421. |
| `verify-crash-in-move` | The node that was to die after a few fills had not finished them in 90 s, so that crash was not played. | The system's, by the scenario's own rule, at a load of about 350. It bears on promise 94. Whether the hints were passed over or the fills were slow is not in the record. |
| `verify-rot` | Before any fault, a new actor's first request, with a wait of 173 ms, was begun after 1.74 s. It was held for 0.34 s. | NEW-421. |

The judge of `crash-in-move` did not convict two other requests, whose clients gave up after 47 and 55 s. Their guests had begun them, and went on only after about 50 s.
One was on node-2, where two more requests took over 40 s and ended within 6 s of it, while other actors there got about 60 answers.
So the guests of that node did not all stand still, and a wait for a turn in RAM (promise 59) is not ruled out. Two tries to show that on a quieter machine showed no stall of over 3 s.

# The fifth check

2027-01-06. Somebody who wrote none of the code or the checks added five rounds, four rules and a forged header, and ran the whole check once.
No rule was weakened, no limit was changed, and nothing was run again. A trial of the first three rounds never began, since the machine had no room for it.
Neither run was of the last commit: the product was that of dd33a021, which lacks the fixes of NEW-460, NEW-480, NEW-545, NEW-551 and those beside and after them.

## Seed 110102 on dd33a021, with the first three new rounds and every older default one

It **failed, with 82 of its 83 rules held** and all exercised. It had 71,387 calls, 561 actors and 44 faults, in 1,626 s.
Other tests ran beside it. The load on 32 cores was 490 at the start, 134 after four minutes and 74 at the end.
No saved work was lost, no rollback was hidden, no id ran twice, and all 133 actors woke from the store at the end. Each of six runs of `torpor store check` passed.
The judge noticed all 55 spoilings.

| rule | promises | what the record shows | whose fault |
|---|---|---|---|
| `saved-in-time` | 11, 173 | Two of 3,257 answers, both of one actor, were in no checkpoint 18.4 and 18.9 s later. That was in the second minute, with no fault under way. The actor's next request was with its guest for 19.3 s, and both were saved within 2.1 s of its answer. | Promise 11 held, since it allows for the request in progress. The rule allows only 2 s for that, and is unchanged. The slow guest is most likely [NEW-421](bugs/NEW-421.md): guests on all four nodes took 7 to 24 s over plain requests just then. Their waits for the processor were not recorded. |

## Seed 110103 on d5631e9f, with `slow-readers` and `all-drained-at-once`

No rule was broken in 2,164 calls, at a load of 238. Three slow readers got their whole bodies, and one of four drains was refused in each of five tries.
It counts as failed, since its choice of rounds left 20 rules not exercised, and the judge noticed only 43 of 57 spoilings. The two for these rounds were among those.
These two rounds and the forged `Torpor.Seq` have not been in a whole run. No new round has been tried on a build that lacks its fix.

# The sixth check

2027-01-06. Somebody who wrote none of the code or the checks added five rounds and two rules, for NEW-600, NEW-601, NEW-611, NEW-613 and NEW-630.
No rule was weakened, no limit was changed, and nothing was run again to make it pass. The two runs below shared one machine of 32 cores, with other tests beside them.
Its load was 315 at the median and 404 at most. Its host kept about 30% of the processors' time, and at most 42%, until 14:41 UTC, and under 5% afterwards.
Neither run was of the last commit: both lack the fixes of NEW-665 and NEW-680, and the second fix of NEW-613.

**Both failed.** No record shows lost saved work, a hidden rollback, an id that ran twice, or a wrong byte. Promise 52 was broken in both.

Two trials of the new rounds came first, with the seed 120100, on 45025582, which lacks the fixes of NEW-600 and NEW-601. They were judged by only a few rules.
The round for NEW-600 showed that bug, in two pauses of three. The round for NEW-601 killed its node too early, and was corrected.
In the second trial, which we ended before its last audit, it then killed between the two checkpoints twice, but **did not show NEW-601**. The other three rounds have not been tried on a build that lacks their fixes.

## Seed 120102 on 4514051a, with 14 rounds

It ran on 8 cores from 14:38 UTC, for 1,114 s. The default plan did not fit in the time, so we listed 27 rounds, and began none after 14:54.
The five new rounds were played, and then `kill-node`, `lost-registry`, `freeze-node`, `blackout`, `stop-while-the-store-is-away`, `old-registry-under-a-frozen-node`, `cut-node`,
`empty-node-and-store-and-kill-leader` and `rebuild-beside-old-stores`. No drain, full disk or `mayhem` was played.

Of its 87 rules, **71 held, 2 were broken and 14 were not exercised.** It had 24,170 calls and 200 actors. All 1,240 durable answers lasted, and all 69 actors woke from the store at the end.
Both new rules held. The three pauses behind a cut link got 504, the snapshot got 504 and was made, and the pause after a crash got 410 and was not made.
The judge noticed 46 of 59 spoilings. Twelve of the others belong to rules that were not exercised. The last is of `repeats-are-told-the-truth`, and we did not find out whether it had a case to spoil.

| rule | promises | what the record shows | whose fault |
|---|---|---|---|
| `refused-on-time` | 51, 52, 55, 57, 167 | Of 2,525 refusals, 34 came 1.0 to 5.0 s after their waits. Fifteen were within 17 s of each other, in `snapshot-in-a-slow-save`, on all four routers. | Most likely the load's. The recorder itself stood still for 238 s in all, and for up to 3.6 s at once. The routers' waits for a processor were not recorded. |
| `store-is-repaired` | 16, 130, 175, 178, 181 | After a store server had returned with an empty disk, `torpor store check` did not end in 180 s, under the load. So that repair was not seen to end, and the next round began all the same. The last check, with no load, passed in 12 s. | Not known. It named no damage. A want of processors is likely, and the record does not rule out a hang. |

## All of `check.sh`, with seed 120101 on 93dd32f0

It ran on 24 cores from 14:30 UTC, unchanged and to its end, in a network namespace with no route out. That commit also lacks the partial fix of NEW-645.
It had **47 of its 56 parts passed,** in 1,817 s. `make test-strict` passed, and so did 29 of the 31 scenarios, with `all-leases` among them.

| part | what the record shows | whose fault |
|---|---|---|
| `verify-ladder` | A request with a wait of 10 s was begun by its guest 16.6 s after it was sent. It was held for 4.6 s. | The system's, on a swamped machine: promise 52. It is the symptom of [NEW-421](bugs/NEW-421.md), whose fix this build had. |
| `verify-crash-in-move` | The node that was to die after a few fills still ran, so that crash was not played. The run with seed 110101 failed in the same way. | The system's, by the scenario's own rule. It bears on promise 94. We did not find the cause. |
| `probe-one` | A refusal with a wait of 2 s took 3.5 s. The other 70 claims held. | Promise 52, most likely by the load, which was about 400. |
| `probe-store` | With a wait of 3 s, refusals took up to 5.5 s. One answer took 4.3 s, and by its `Server-Timing` was held for 1.7 s. | Promise 52, most likely by the load. |
| `probe-crashes` | **It did not finish** in its 11 minutes, so its claims about crashes were not judged. | Most likely the load's. |
| `record-harsh`, `judge-harsh` | **It did not finish** in its 11 minutes. Its faults were over, but its last audits had not been made, and the judge failed on the cut record. | Most likely the load's. |
| `judge-lone`, `judge-gentle` | Only R2 failed: M2 had 2 cases, F1 had 493, and K1 had 369 of 500. | Most likely the load's. Those rules were too little exercised. |

We then judged the cut record of `harsh` by hand, without its rules for tokens. Two refusals were late.
The failures of K1 (1), K3 (2) and K7 (21) concern actors that were never read back. The request that K1 missed was undone by a rollback which its fork's answer showed.
Of 159 dropped calls we read two, which were sent as the cluster was being stopped. So that record convicts nobody of a loss, and clears nobody.

### A tester's run on c275ebe7

Earlier that day a tester ran ten rounds with seed 600601, at a load of about 200, before NEW-421 was fixed. It was stopped in its fifth round, because its guests were starved.
Of its rules, 56 held, 19 were not exercised and 10 broke. The examples that the tester read fit the kill that the stop left unrecorded, holds that had run out, or starved guests. Not all were traced.
One is a lead that nobody has followed: the guest `fading-1` was saved just before it died, and then crashed at each wake. Its starved server had probably not yet exited.

# Rounds that were added for fixed bugs

The first six checks added these. The older rules judge these rounds and clients too.

| bug | round or client | its own rule |
|---|---|---|
| REG-1 | `replaced-node-returns`: a lone node is cut off from its bucket under durable writes, another takes the bucket over, and the link returns. | `replaced-node-answers-nothing` |
| REG-2 | `old-registry-and-a-late-store`: a frozen node is thawed on old members, 15 s before the store servers come up. | `old-registry-is-refused` |
| REG-3 | `rebuild-beside-old-stores`: two holders of the catalog have old disks at a rebuild, and the third is down. | none |
| REQ-1 | Two actors give durable answers whose work follows the header, in chunks or with a length, and then crash. | `durable-to-its-end` |
| RUN-1 | `heartbeats`: ten guests with heartbeats fill a node, and three other actors are asked for there. | `heartbeats-keep-nobody-out` |
| RUN-2 | Two guests exit 2 s after their servers, and are paused meanwhile. | `dying-guest-is-not-saved` |
| CLI-15 | A file of 10 MiB is written over by an upload that fails, or by two at once, while its sandbox moves. | `uploads-are-whole` |
| STO-1 | `vacuum-on-full-disks`: the store servers' disks fill for moments during vacuums. Only chance makes that strike a vacuum's last step. | none |
| NEW-20 | A guest's server exits half a second after it has answered, and the guest is paused before it follows. | `guest-whose-server-died-is-not-saved` |
| NEW-130 | `stop-while-the-store-is-away`: a node with answers that it cannot save gets SIGTERM, and the store returns after 12 s. In `long-stop-while-the-store-is-away` that takes 170 s. | `stop-keeps-unsaved-work` |
| REQ-2, REQ-13, KNO-8 | `holds-on-the-move`: actors under holds are moved, refused a move, drained and paused. `crash-in-a-drain` kills a node as soon as it has released one. | `hold-goes-on`, `pause-ends-a-hold` |
| NEW-41 | `store-is-put-back`: all the store servers get old disks under running nodes, and later their real ones. | `old-store-confirms-nothing` |
| REQ-3 | Two actors talk over WebSockets, which pauses, moves and faults cut. | `websockets-are-whole-or-reset` |
| REG-3 | `rebuild-without-a-store`: a store server is lost with the registry, and is named with `--without`. | none |
| NEW-142, NEW-143 | A client writes a request behind a slow one on the same connection. Two more follow on their own, one with `Expect: 100-continue`. | none |
| NEW-286 | The deletion of an actor's last life, by its uid, arrives during the next life. | `late-deletion-spares-the-next-actor` |
| NEW-288, NEW-235, NEW-375 | `long-timer-jobs`: guests answer timers for 20 s and more. In `timer-jobs-beside-a-stop` other nodes are restarted meanwhile. | `timer-job-runs-to-its-end` |
| NEW-131 | `stop-in-a-long-call`: a node gets SIGTERM during an outbound call of 36 s. | none |
| NEW-318 | `repeats-after-failed-saves`: 20 durable answers wait for the store, and the 38 answers before them are asked for again. | none |
| NEW-245 | `lost-registry-beside-two-dead-stores`: each node confirms a creation on two store servers, and then the registry is lost. | none |
| NEW-112, NEW-118 | `registry-loses-its-last-moment`: all the members go back by half a second while the store is frozen. A rebuild follows. | none |
| NEW-360 | `old-stores-in-turn`: three store servers come back on old disks, each as soon as `torpor ready` has passed. | none |
| NEW-462 | `timers-withdrawn-in-a-slow-save`: timers are put off or cancelled while two store servers are frozen, and their old times pass. | `withdrawn-timer-does-not-fire` |
| NEW-401 | `late-pause-from-a-thawed-router`: a router thaws with a pause of an ended series in its queue, after a hold has begun. | `late-pause-ends-no-hold` |
| NEW-402 | `slow-readers`: guests answer first, read up to 2.5 MB at 100 KB a second, and are paused when their answers end. | `slow-reader-gets-its-body` |
| NEW-482 | `all-drained-at-once`: every node is asked to drain at the same moment. | `last-node-is-not-drained` |
| NEW-513 | Every request forges `Torpor.Seq`. | none |
| NEW-630, NEW-631 | `all-frozen-beside-a-slow-store`: every node is frozen past its lease, and they thaw while the store servers stutter. No actor may be rolled back. | none |
| NEW-600 | `pause-behind-a-cut-link`: the link from a router to a node is cut while pauses wait in that node's mailboxes. | `refused-pause-ends-no-hold` |
| NEW-601 | `crash-between-two-cuts`: a durable answer's work ends just after a cut, its node is killed, and its id is repeated. Only chance makes the kill precede the next checkpoint. | none |
| NEW-611, NEW-613 | `snapshot-in-a-slow-save` and `pause-after-a-crash`: E2B's calls meet two frozen store servers, and a rollback. | `refused-e2b-call-did-nothing` |

`timer-jobs-beside-a-stop`, `long-stop-while-the-store-is-away` and `store-is-put-back` are played after the load has ended.

# A stress test of 2e0e3233

Two runs were made on 8 cores that other work shared.

- **Seed 810842, with the default plan, failed.** It had 42,213 calls and 523 actors. Of 87 rules, 75 held, 5 were broken and 7 were not exercised. The check's own limit of 35 minutes ended it in the 38th of 48 rounds.
  That broke `the-check-itself-ran`, and also `gentle-faults-fail-no-request` and `move`, because a fault was recorded only at its end.
  In `no-byte-is-lost-or-repeated`, 2 of 598 commands exited with 1. That fits the loss of unread bytes, but stderr was not recorded.
  In `refused-on-time`, 51 of 6,119 refusals were 1.01 to 4.62 s late. The recorder stood still for 692 of 2,104 s. The load was not proved to be the cause.
- **Seed 810843** played seven of the rounds that were left, and broke no rule. It counts as failed, since 15 rules were not exercised.

# The seventh check, in four parts

2027-01-08. A model that wrote none of the product's changes mended the check, brought the list up to date, and made the runs below. It is no outsider's review.
Until then no whole run had passed, and the plan did not fit the check's own limit on busy cores.

## What changed in the check

| change | why | what it costs |
|---|---|---|
| A run has four parts, each with its own cluster, namespace and whole load. The seed deals the rounds out, and the rules' cases are added up. | The rounds take about 25 minutes in a row. | A cluster now lives through a quarter of the faults, and its old disks are younger. Each part has a last audit, so there are four of those. |
| A fault, a cut and a dead process are recorded as they begin. | The judge convicted the effects of a fault that the limit had cut short. | |
| No round begins after 22 minutes. A round that is left out breaks `every-round-was-played`. | The limit used to take the last audit. | |
| A command's stderr is recorded. | The cause of a failed command could only be inferred. | |
| `rebuild-keeps-what-was-answered` counts only confirmed changes, which `lost-registry` now makes. Those that are asked for with no store go to `no-store-confirms-nothing`. | The rule could hold with no confirmed change checked. | |
| A spoiling counts as noticed if it is noticed in any part. | Most rounds are in one part only. | A spoiler has up to 24 tries, and had 6. |

The number of parts is fixed, so that a seed means one plan on any machine. A small machine plays them in turn. No round lost a fault, a load or a limit, and no rule's limit changed.

**The store's garbage.** A part weighs the servers' volumes when it has made its templates, and when each lasting actor has been saved. At its end it deletes all other actors, and then those too.
Within 120 s of each step the store must be within a bound. With no actors, that is the templates' size, plus the fortieth that a vacuum leaves, plus 16 MiB, plus 48 MiB for each rebuild.
With the lasting actors, it is more by three times their first size, since their packs may hold 1.9 times their live bytes and their heaps grow. The bounds were set before the first trial.
That second bound is loose: it would miss a leak of less than about a third of the actors' size. Nothing bounds garbage while the load runs, but the tmpfs of 16 GiB.

**No whole run had then been made in this form,** since the machine was never free for one. [One follows](#the-first-whole-run-seed-1-on-444f6270). Parts had not run side by side, and only 15 of the 50 rounds had been played since the change.
The 12 minutes are an estimate from the rounds' lengths. No trial had the last two edits: faster ticks in `kill-node-under-idle-work`, and the deletion of `beat` before the store is weighed.
`test/verify/check.sh` has not been run since it moved.

## Trials of the new rules

Each played some rounds in one part, on a machine with a load of 250 to 420 on 32 cores. So each counts as failed, with rules that were not exercised.

| seed | product | rounds | calls | result |
|---|---|---|---|---|
| 130101 | 29a77685 | 5 | 6,406 | No rule was broken, and 82 held. `work-in-the-log-is-counted` had no case: the idle guests were frozen and saved before their node was killed. So that round now takes two store servers down first. |
| 130102 | e95977f5 | 11 | 28,346 | No rule was broken, and 85 held. The log's rule had 3 cases. The lasting actors had 2.7 times their first size, and the empty store was within its bound after 31 s. |
| 130103 | 2e0e3233, which lacks the fixes | 1 | 4,432 | 11 rules were broken, as the next table shows. |

| rule | violations on 2e0e3233 |
|---|---|
| `synced-is-durable` | 9 of 13 answers |
| `unread-body-is-whole` | 9 of 9 bodies. The three that we read had about 7,800 bytes, and a clean end. |
| `unread-answer-moves-with-its-actor` | 2 of 7 answers |
| `generators-differ-in-forks`, `generators-differ-after-rollbacks` | 16 of 16 draws, and 12 of 12 |
| `taken-name-conflicts` | 4 of 4 calls |
| `token-ends-with-its-actor` | 165 of 165 calls |
| `misspelt-call-is-refused` | 36 of 46 calls. They broke `errors` too. One was a DELETE, which broke `actors-exist-until-deleted` and `every-actor-wakes-from-the-store`. |

`work-in-the-log-is-counted` had no case on 2e0e3233, where the guests were frozen before their first tick, which took 50 ms. They now tick every 10 ms.
So only a spoiled record has shown that this rule can fail. The same goes for `garbage-is-collected` and `no-store-confirms-nothing`, which follow no fix.

## Promises that were changed

The list had 263 promises, and has 309. The new ones are those that the documents had gained since ecc1796, and those of this round's fixes.

| promises | change |
|---|---|
| 81, 112 | The documents had weakened them, and the fix for unread bytes puts both back. A guest that reads nothing of a large body for 8 s is still reset. |
| 6, 12, 62, 191 | The documents no longer weaken them. |
| 2, 3, 29, 36, 61, 240, 244 | The documents weaken them less than they did. |
| 9, 20, 68, 105, 110, 111, 122, 143, 152, 153, 236 | They say more. Promise 20 is as it was for a guest that takes no request. For one that answers before each exit, it gives up the bound of three ids, which never held, for durable answers. |
| 128 | **It is narrower.** A fork is safe to repeat only with its `Idempotency-Key`. Any other call gets a conflict, where it used to be told of a copy that might be old. |
| 142 | **It is narrower.** The error no longer advises a reboot for a pack that may only be away. |
| 188 | **It asks for more:** the join file, or every store server's address. It also promises more, since the store has the sandbox builds. |
| 8, 14, 24, 26, 32, 52, 53, 117, 119, 121, 155, 185, 186, 226, 230 | The documents are weaker than the list, and no fix allows more. Each row keeps the stronger wording, and names the weakening. |

## The first whole run: seed 1 on 444f6270

It **failed**, in 13.4 minutes, at loads of 148 to 203 on 32 cores. Others were compiling beside it. It had 80,697 calls, 1,167 actors and all 50 rounds.
93 rules held, 5 were broken and 1 was not exercised. The judge noticed 70 of 71 spoilings, and the other had no case. No saved work was lost, and no id ran twice.
The first four below were traced by a model that works on the product, and the last two by the writer of the next check.

| rule | promises | what the record shows | whose fault |
|---|---|---|---|
| `turns-go-on-and-repeat-no-call` | 112 | In 1 of 113 turns, a move made a guest repeat a call. | The system's: [NEW-981](bugs/NEW-981.md). |
| `service-returns` | 163 | A leader that had been frozen for 20 s was still down 60 s after its thaw. | The system's: [NEW-980](bugs/NEW-980.md). |
| `move` | 92 | After 1 of 108 moves, the next request ran on another node. | The system's. A full node closed the resumed actor at once, and forgot the resume. It now remembers it. |
| `state` | 87, 106 | 8 GETs said `asleep` of an actor with a hold, while its node was stopping with no store. | The system's. The drain had frozen the guest, and its save failed. |
| `refused-on-time` | 52 | 12 of 11,980 refusals were read 1.00 to 1.87 s after their wait, where 1 s is allowed. | Most likely the recorder's for eight, as below. Not known for four. |
| `work-in-the-log-is-counted` | 265 | It had no case. | The check's. It killed the node once the logs had any new line. Those lines were of ticks that had been made before the checkpoint, and only printed after it. |

**The late refusals.** The recorder stood still for a sixth of the time, but one thread measured that, and another could be starved while that one ran.
Three refusals from three routers, whose waits ended at different times, were read within 2 ms of each other. At that moment another thread ended a send that had taken it 1.3 s, though a send needs only the kernel.
Eight of the twelve came within 0.1 s of the end of such a send, of over 0.7 s, and for seven it was the same recorder's. That is no proof, since the record does not say when the bytes arrived. Later records do.

# The eighth check, with nodes' logs and concurrent requests

2027-01-08. A model that wrote none of the product's code brought the list up to date, and extended the check. It is no outsider's review.

## What was added

| round or client | its own rules |
|---|---|
| Two actors have a long poll and a slow request open on a second port while a checkpoint is cut. Once the poll has been answered they crash, move or pause, and every id is repeated. In `kill-node-under-open-requests` the node is killed. | `concurrent-answer-is-safe-only-whole`, `open-request-is-listed-as-lost`, `concurrent-repeats-are-told-the-truth`, `concurrent-requests-run-once-and-in-order`, `open-request-holds-up-no-other` |
| `kill-node-of-sleepers` and `freeze-node-of-sleepers`: saved sleepers lose their holder, work elsewhere, and are asked for through it as it returns. | `saved-sleeper-outlives-its-node`, and for all pauses `paused-actor-has-no-holder` |
| `kill-node-keeper-and-anchor`, `freeze-node-keeper-and-anchor` and `cut-off-node-keeper-and-anchor`: a machine is lost under a stream of ids, and stays so until its actors are served. | `id-outlives-its-keepers`, `log-is-sealed-without-some-copies` |
| `kill-node-beside-old-keepers` and `kill-node-beside-empty-keepers`: two keepers and an anchor die with the node, and lose the end of its log. | the same two |
| `freeze-leader-under-held-actors`: no request may fail, and some must be answered before an election can have begun. | `held-actors-need-no-leader` |

Each new rule has a spoiling. The last rule shows that a request needs no leader, and does not bound its p99.
Only the logs' folders are made old in these rounds. A whole disk takes seconds to copy, by when every node has a new log, so the copy would be as good as empty. Older rounds replace whole disks.

| other change | why |
|---|---|
| A refusal's time is the one at which the client's kernel got it. | A starved thread of the recorder could convict a router. The limit is still 1 s. |
| The recorder's threads have the highest priority. No process inherits that. | Its stalls excuse the cluster. |
| `kill-node-under-idle-work` waits for a tick that was made in the round. | Its rule had no case. |
| The store is weighed by the space that it takes. Once it has no actors, its holes count too. | A file's length no longer says that. The bounds are as they were. |
| Each record names all the parts of its run. | `--judge` passed over a part that was missing. |

## Trials of these rounds

Each played one part, at a load of about 100. So each counts as failed, with rules that were not exercised. The recorder stood still for at most 1 s in each.

| seed | product | rounds | calls | result |
|---|---|---|---|---|
| 140101 | b33a9cfb | 7 | 5,719 | No rule was broken. Each new rule had cases, and each new spoiling was noticed. `work-in-the-log-is-counted` had 5 cases. |
| 140102 | 523bffb8 | 10 | 18,703 | No rule was broken. Four of its rounds were rebuilds. |
| 140103 | 9a70571e | 10 | 10,198 | No rule was broken. Five held sleepers lost their nodes. |

Three things were mended after the first two.

- Only one sleeper of four still had its holder at the fault. A node of 1 GiB under this load released the others within about a second of their saves. The round now strikes as soon as one is saved.
- Those two trials counted holes at the step with the lasting actors, which then took 40 and 99 s. Both held, but that asked for more than the check used to, and would not fit its time.
- The spoiler of `tokens` spent its tries on calls that another rule judges.

## Promises that the log and tenants changed

| promises | change |
|---|---|
| 17, 40 | **They are narrower,** by decision: they hold for a template's own port. Promises 310 to 315 are for concurrent requests. |
| 22 | **It is replaced,** by decision. A saved sleeper may have a holder, and wait for its lease. That its count stays is now checked, which it was not. |
| 1, 10, 11, 30, 84, 188, 293 | They also say how they hold for concurrent requests, a template's own time, an expiry or a log. |
| 226 | The documents weaken it less. |
| 31, 87, 99, 203, 301, 309 | The documents have become weaker than the list. Each row keeps the stronger wording, and names the weakening. |

## A second reading of the tests that changed since 444f6270

| test | change | as strict? |
|---|---|---|
| `TestAGuestHasOnlyItsOwnTimers` | It drops replaced timers by epoch, and also counts them between two saves. | **Not in one respect.** `DropGuestTimers` still serves a client's DELETE, and this test no longer shows that it spares the runtime's timer of that name. That was then put back. |
| `TestASmallFleetAnswersRightly` | It has six store servers in place of a folder. | Yes, for the default path. **It no longer kills a node of a fleet that has no logs.** It was then made to run both. |
| `TestTheRequestAfterAResumeWaitsForThatNode` | Its actor is saved, and no longer released. | Yes, with `TestAResumeIsRememberedAfterItsSandboxWasClosed`, which has the released case. |
| `TestTheRequestAfterAResumeGoesToANodeThatWasSuspect` | It forces the release. | Yes. |
| `TestATenantCannotTellWhichFilesAnotherHasRead` | It has tenants in place of prefixes, and is no longer skipped. | Yes for tenants. **Two prefixes can still tell,** as SECURITY.md says. |
| `TestALimitedTokenHasNothingElse` | It also tries a tenant's token. | Yes. It does not try a reader's GET of the webhook or the build cache, which are new. |
| `TestBaseIsWarmAgainAfterAnUpgrade` | The earlier `base` must go by itself. | Stricter. |
| `TestWhatAnOldGuestAgentCannotDoIsNeverSilent` | It passes over the newly listed release. | Yes. Both older ones are still tried. |
| `TestVacuumGivesSpaceBack` | It weighs only the volumes, and so not the keeper's files. | Yes. |
| The checkpoint's twin, fuzz and golden tests | They also make patches. | Yes. The twin's seeds now give other histories, with two sevenths fewer of the old kinds of write. |
| `test/model` | It has a smaller hash table, and no code for fairness. | Yes. Each search is still whole, and is for safety. |
| `TestAHoldGoesOnAfterADrainThatCouldNotSave` | The guest must run again while the drain lasts, and then move. | Stricter. |
| `test/planted` | Eighteen bugs follow their code. | Yes: each still takes out the same step. We did not run them. |
| `torpor verify`, the simulator and the fleet | They have more scenarios and faults. No old round, limit or seed changed, nor did the checker. | Yes. |
| `lost-large-machine.sh` | A retirement now takes 3 s, so the script waits for the late node, for up to 30 s. | **Not at first:** a node that could start only after that retirement would have passed. The wait was then put before the retirement, which is stricter. |
| The SDK's deletion of a template as a snapshot | The refusal has other words. | Yes. |
| The SDK's calls that get 501 | One that now works gave way to one that does not. | Yes. |
| The rules of layering | They admit the new packages. The gateway and the daemon may now import the client. | Looser, by design. |
| The others, in `cmd/torpor`, `vault`, `node`, `peer`, `schedule`, `registry`, `router`, `network`, `cgroup`, `timeline` and `test/front` | They follow new names and signatures, or have more cases. | Yes. |

The rig of `internal/router` gives its nodes no log. So its fault tests, though unchanged, now test the fallback, and not what a cluster does by default.

## The whole run: seed 140201 on b90a0da6

It **failed**, and one actor's memory was lost. It had 120,848 calls, 1,350 actors and all 59 rounds. 104 rules held, 4 were broken and 1 was not exercised.
No id ran twice, no rollback was silent, and no other actor lost saved work. The judge noticed 82 of 83 spoilings, and the other had no case.
That commit also had two mends which were then left out for now: a rebuild's check of the logs before it writes, and a hint that reaps. So this was not a run of the final code.

| rule | promises | what the record shows | whose fault |
|---|---|---|---|
| `guest-whose-server-died-is-not-saved`, `every-actor-wakes-from-the-store` | 19, 60, 76 | The server of `fading-1` was to exit 0.5 s after an answer of epoch 140. Checkpoint 140 was committed before its guest ended, 4 s later. Twice a wake from it hung up on a request, and exited. A checkpoint 144 of the same doomed guest followed, and it crashed at each wake to the end. Only a reboot would help. That was 1 of 28 cases. | The system's, and open. The cut most likely fell after the server had chosen to exit, and before its port had closed. api.md admits that case. The record does not have the cut's time, and we did not find out why 144 was committed. |
| `log-is-sealed-without-some-copies` | 31, 163, 319 | In `kill-node-beside-empty-keepers`, the three actors first answered 6, 20 and 23 s after the kill. The round waits 20 s. | The log was sealed, since one actor answered, and the later refusals all name a want of workers or RAM. So the three other nodes were overloaded. The rule does not tell that from a seal that waits. |
| `turns-go-on-and-repeat-no-call` | 111 | 2 of 144 turns did not end in 20 s. Neither repeated a call. One was `waiting` for 11 s between two calls, was then moved by a stop, and ended 2 s late. | Most likely a wait for a worker. That is not proved. |
| | | The other guest answered its request 5 s after it began, just as it made the link before its first call. It was moved and slept, and went on at its next request. | Most likely the check's. The guest waits only 2 s for that call to begin, and with no call it has no hold. |
| `work-in-the-log-is-counted` | 265 | It again had no case. The node was full of actors that it could not save, and refused all twelve resumes. | The check's. Only the first trial has exercised this rule on this code. The round could be played after the load has ended. |

The other nine new rules held, with 729 answers that were open across a cut, 138 requests that a crash undid in part, 28 unsaved ids of lost nodes and 6 held sleepers.
Four of the five rules that broke on 444f6270 held, and no call was repeated. None of 30,845 refusals was late, now that the kernel times them.

**It took 17.4 minutes, where 13 were wanted.** The four parts alone filled the 32 cores, at a load of about 250. In one sample, `torpor` took 18 cores, the sentries 5 and the store servers 2.4.
More requests were refused than answered, whereas on 444f6270 about half as many were. The load has two more clients, but we did not find out whether the product has also become dearer under it.
The recorder still stood still for an eighth of the time, so its priority helps only on a machine with room.
The last weighing took 67 to 115 s of its 120, since it waits for vacuums to remove the holes. It took 5 to 53 s before there were any.

## The second reading of the check's own changes, and of the log's models

A model that wrote none of them read the changes from 444f6270 to 846fd1d4. To time refusals by the kernel is as strict. These were looser.

| what | how it is looser |
|---|---|
| The store's weight while actors live | Holes no longer count, so a volume that is punched and never vacuumed passes. The last weighing still goes by length. |
| `log_change.pml` | The large searches have 3 places and not 4, and with two ids 2 and not 3. |
| `log_seal.pml` | It has no search with three entries, and two only with one keeper and one anchor. Three planted bugs may now break either of two promises. |
| Its planted bugs | Four are gone. Two went with their rules. `NO_LENGTH_FOR_EACH_KEEPER` and `NO_DOUBTING_A_SHORTER_COPY` did not. Nothing shows that `sealEnds` can fail. |

The three rows about models have since been restored. `make test-models` has the old bounds of `log_change.pml`, and seven searches of a seal with two or three entries.
Three of those have one anchor. The three planted bugs must again break `atMostOnce`, and `NO_TRUSTING_THE_RESTARTED` breaks `sealEnds`.
The two that were gone needed a fault that had gone with them, which is now `OLDER`: a heartbeat in the middle of a log, and copies that go back to before it. No search found a bug.

It did not compare the five renamed guards of the reap with the old ones, nor read `holders.py` and `overlaps.py`.

# The ninth check, with rewinds, backups and silent nodes

2027-01-08. A model that wrote none of the changes since d2626a80 brought the list up to date, and extended the check. It is no outsider's review.

## What the ninth check added

| round or client | its own rules |
|---|---|
| One actor after another works past a snapshot, and is rewound under a stream. The rewind and every id are repeated, and the snapshot is deleted. This goes on through all faults. | `rewind` |
| The odd parts have `--cold-after 15s`. Three actors are audited after their compaction, or woken at about its time. | `compaction-changes-only-the-size` |
| `backup-beside-a-lost-machine`: a node is killed as a backup begins, and a node, a store server and the leader while it copies. A lone node is restored from it at the end. | `backup-restores-whole` |
| `silent-nodes-on-a-calm-machine`: a node stalls for 1.5 s, one is cut off, and one is frozen. | `silent-node-is-given-up-early`, `silent-node-is-not-given-up-too-early` |

Each new rule has a spoiling. The older rules excuse a loss that a rewind asked for, and only in the actors that are rewound.
A swamped machine gives no early verdict, and the load swamps it. So the last round waits until all load has ended, and **no early verdict is judged under load.** No actor moves to a bucket here.

| other change | why |
|---|---|
| The store's holes count again while actors live, as a file's length did before there were any. | Without them, a volume that is never vacuumed passed. |
| `kill-node-under-idle-work` is played on the emptied cluster. | Under the load, its node refused every wake, and its rule had no case. |
| The plan has the rounds' measured times. | The parts ended two minutes apart. |

## Promises that changed after d2626a80

| promises | change |
|---|---|
| 32 | **It is weaker,** by decision. A silent node may lose its actors after two fifths of its lease. Promise 346 says what that buys. |
| 21, 55, 151 | They changed by decision: a rewind and a restore count as rollbacks, a call into a sandbox waits longer, and a detached command holds its actor. |
| 121, 186 | The documents weaken them less. |
| 180 | A retirement could for a while miss the last copy of a pack of another group. That was mended, and the row now rules it out. |
| 363 | While we wrote its rule, we saw that the count would fall if the original had been rebuilt twice since the backup. The leap now clears 64 rebuilds. |
| 10, 236, 316, 347 | The product has become weaker than the list. Each row keeps the stronger wording, and names the weakening. |
| 345 to 368 | They are new. |

## A trial: seed 150101 on dc8376be

It played seven rounds in one part, at a load of about 100, with 9,833 calls. It **failed** one rule, and left those of the other rounds unexercised.
The new rules held, with 4 rewinds, 10 compactions and 53 restored actors. `work-in-the-log-is-counted` had 102 cases. The machine was never calm, so the early verdict had none.

`turns-go-on-and-repeat-no-call` broke in 1 of 18 turns, before any fault. Between two calls the actor was saved and released. It came back by itself 13 s later, and ended its turn 0.7 s after the 20 s that it is given.
No call was repeated. That is how an actor gives way when RAM is short (promise 275), but the record does not say why it was released.

## A whole run: seed 150201 on ade58fd3

It **failed**, and one actor's memory was lost again. It had 115,153 calls and 1,403 actors. No id ran twice, no rollback was silent, and no other actor lost saved work.
It took 26.6 minutes, at loads of 330 to 410, since up to seven fault scenarios ran beside it. In one sample those took over a third of the machine. The recorder stood still for a fifth of the time.
So the limit of 22 minutes cut out the round of silent nodes and the restore. Neither can put off an audit, so the limit now spares them.
The judge noticed 85 of 90 spoilings. Four had no case for that reason, and the rule of the fifth was broken already.

| rule | promises | what the record shows | whose fault |
|---|---|---|---|
| `guest-whose-server-died-is-not-saved`, `every-actor-wakes-from-the-store` | 19, 60, 76 | The server of `fading-1` was to exit if it ran between 617.25 and 617.55 s. Its answer ended at 617.78 s, and that epoch was committed. Its shell, which waits 2 s, was found dead only at 624.5 s. Two wakes took a request and hung up, and all later ones exited. That was 1 of 50 cases. | The system's, and open, though this commit has the fix of [NEW-1030](bugs/NEW-1030.md). It fits what that entry leaves: a starved server has chosen to exit, and makes the call seconds later. The record does not have the commit's time. |
| `garbage-is-collected` | 179 | In one part the volumes were still 8,821 MiB long after 120 s, where 3,781 are allowed. Once the last actors were deleted, they were within their bound in 42 s. | Not known. Nothing leaked. Holes go only after 15 s with no deletion, and this part had just put old disks back, whose dead packs a scrubber deletes slowly. Later records have the weights of each second. |
| `turns-go-on-and-repeat-no-call` | 111 | 7 of 180 turns were late. Two slept for about 20 s between calls. The others were `waiting` for 7 to 21 s between calls. One of those repeated a call: it took 16 s, and a move cut it at the end of its 10 s wait, as waiting.md allows. | Waits for RAM and for workers, it seems. It is not proved that load alone causes them: the trial had one too. |
| `no-byte-is-lost-or-repeated` | 146 | 3 of 986 commands met their own alarm of 150 s. No byte was wrong. Their sandboxes were `asleep` in half or more of the GETs, for 10 to 30 GETs in a row, though a client followed them. | The same. The second check saw this too. |
| `held-actors-need-no-leader` | 316 | No request was both sent and answered within 0.6 s of a freeze. None failed. | The slowness of the whole round. With no freeze, the median was 1.8 s, and 9 of 75 took under 0.6 s. Eleven answers reached the kernel within 0.6 s of a freeze, of requests sent before it. |
| `refused-on-time` | 52 | 2 of 20,771 refusals came 1.2 and 1.7 s after their wait. Each router had sent nothing for 0.6 s, and then sent three answers within 0.07 s. | The system's. That looks like a router with no processor, which is NEW-690, but the record cannot prove it. |

## Seed 150301 on 0c5e8e02

It **failed**. Three actors lost their memory, and a cancelled timer fired. It had the machine to itself, with 138,065 calls, 1,434 actors and all 61 rounds.
104 rules held, 10 were broken, and each was exercised. The judge noticed all 90 spoilings. No id ran twice, no rollback was silent, and no other actor lost saved work.
42 rewinds, 56 compactions and 53 restored actors were right, the last after two rebuilds of their original. `work-in-the-log-is-counted` had 226 cases.

| rule | promises | what the record shows | whose fault |
|---|---|---|---|
| `guest-whose-server-died-is-not-saved`, `every-actor-wakes-from-the-store`, `gentle-faults-fail-no-request` | 19, 60, 76 | In three parts of four, `fading-1` was saved just after its server was to exit. Each wake then hung up and exited. In one part checkpoint 57 of the doomed guest followed 46. | The system's, and open. The fix of [NEW-1030](bugs/NEW-1030.md) has not made this rarer. It is too common for a gap of a few instructions, unless a page fault or the loss of a worker widens that. So its cause is not proved. |
| `withdrawn-timer-does-not-fire` | 120 | A timer was due at 368.4 s, and its guest cancelled it at 370.6 s, while no save could end. Its first call was refused at 378.8 s. A second ran at 381.76 s, just after the cancellation's durable answer. | The system's. By reading, `Timers.Failed` writes back the timer as it was claimed, which erases its `ReplacedIn`. Since ea380cbf, only a timer with that mark is dropped. |
| `silent-node-is-given-up-early` | 346 | Another node answered 3.55 s after a node was cut off, and 3.59 s after one was frozen. The rule allows 3.5 s. | The system's. The verdict was early, since a lease lasts at least 4 s after such a fault. The record does not say what took the second after it. We left the limit as it is. |
| `garbage-is-collected` | 179 | In one part the volumes were 5,051 MiB long after 120 s, where 3,782 are allowed. They took only 2,150 MiB, and that had been falling in small steps throughout. | The system's, at no cost in space. Deletions trickled on, and holes go only once those have paused. As in the run before, this was the part with `rebuild-beside-old-stores`. |
| `service-returns` | 163 | A store server that had been emptied was still `filling` after 60 s. The check of the store that began then passed. | The system's, on a saturated machine. It took 21 s on b90a0da6. We do not know whether repair has become slower. |
| `turns-go-on-and-repeat-no-call`, `no-byte-is-lost-or-repeated` | 111, 146 | 2 of 172 turns were late, and each had slept for over 13 s. One command of 751 met its own alarm. No call was repeated, and no byte was wrong. | The system's: busy actors are put to sleep for long, most likely to take turns in RAM. We did not trace the command. |
| `lost-is-true` | 10 | A GET after a crash left out a request that the crash had spared, and a later rewind undid. | The check's. The rule now excuses that, only if an answer with that count still had the work. Judged again, the same record holds. |

**It took 22.4 minutes, where 19 were wanted,** at a load of about 290. The nodes took 15 cores in one sample.
We did not separate what the new clients and rounds cost from any change in the product. The weighings took up to 165 s in one part, so counting the holes does cost time.

# The tenth check, with the grace

2027-01-08. A model that wrote none of the product or the check read the changed tests, and brought the list up to date. It is no outsider's review.
It changed no script of the check.

## A second reading of the tests that changed from 67ec0df2 to 11a135f2

We read these changes, and ran none of them for this.

| test | was the old one wrong? | is the new one as strict? |
|---|---|---|
| `crash-in-move`, which now has [thinkers](starved-scenarios.md) | Yes, on saturated cores. It wanted 16 fills from hints that a busy node may pass over (promise 94). | **Not wholly.** The seed, the crash points, the 90 s and the checker are unchanged. But a thinker has no ballast, and its fills count. So nodes that never fill a large guest under load now pass. A strict run with no thinkers would close that. |
| The last audit of a scenario takes the light actors second. | No. | Nearly. Each actor has the same audit and limits, but the crowd lacks up to three light actors. |
| `TestAGuestIsFrozenOnceItsNearTimersHaveRunOut` | No, the rule changed. A guest that is not blocked and gets no worker is frozen after 5 s, and not 250 ms. | It is as exact about the new rule. For a guest that has computed, `grace_test.go` wants a freeze at 250 ms, but **not that none comes sooner.** One more look, a millisecond before, would close that. |
| `TestARehearsalGivesTheCostsAndTheGrowth`, now split | Yes. It compared the rates that were tried, and not the capacities. | Yes, with four cases for one. None has two runs with different numbers of cores. |
| `TestAWriterWhosePredecessorOutranItPutsNoSnapshot` | No, the error changed. | Yes. It wants no snapshot, and one exact error. |
| `TestAWakeRepeatsNoEdgeOfAnEpollInFlight` | It was marked as a known bug. | Stricter. |
| The cold tier's rigs, three planted bugs, and all that calls the registry or sets a quorum | No. | Yes. They follow new names, fields and signatures. |

No second reading had covered these changes to the check itself, nor `holders.py` and `overlaps.py`, which only add cases.

| change | as strict? |
|---|---|
| Seven older rules excuse what a rewind asked for. | Yes. That reaches only the actors that are rewound, which are new. |
| `lost-is-true` lets a GET leave out a request that a later rewind undid. | Yes. The old rule was wrong, and the excuse needs an answer that still had the work, with that GET's count or a later one. |
| The store's holes count again while actors live. | Stricter. |
| The odd parts compact sleepers. | **Looser.** Only two parts of four can now show replaced pages that stay in sleepers' packs. |
| `kill-node-under-idle-work` is played on the emptied cluster. | Its rule now has cases, but **that fault no longer meets the load.** To play it at both times would close that. |
| The limit of 22 minutes spares the last rounds and the restore. | **Looser** about the run's length, which is no promise. More is judged, and the limit of 35 minutes stands. |

## Promises that changed after 67ec0df2

Promises 369 to 374 are new, and no row is weaker. Older rules judge the effects of 369 and 372. **No rule judges 370, 371, 373 or 374,** which have only Go tests.
No weakening could be taken back. The documents still make those of 10, 236, 316, 347 and 363, and no fix since 67ec0df2 bears on them or on the older ones.

## The last whole run: seed 160101 on the code of 11a135f2

It **failed**: 107 of 114 rules held, over all 61 rounds, in 26 minutes. No guest lost its memory on its way to an exit, and no cancelled timer fired.
A model that wrote none of the product ran it. The lead, also a model, wrote this table, and traced only its first row through the record.

| rule | promises | what was seen | cause |
|---|---|---|---|
| `old-registry-serves-no-old-state` | 2, 3, 189 | In part 4, call 17512 lacks the work of the durable call 16857. | The rule's. Between them, the check rewound that actor with call 16971. Its count of rollbacks rose, and a repeat of the undone call got 410. The rule does not know of rewinds. |
| `log-is-sealed-without-some-copies` | 31, 163, 319 | The actors of one lost node in five were not all served within 20 s. | Not found. |
| `held-actors-need-no-leader` | 316 | No request was answered within 0.6 s of any of three freezes of the leader. None failed. | Not found. |
| `silent-node-is-given-up-early` | 346 | Two takeovers took 3.6 and 3.9 s. | Not found. The run before showed it too. |
| `turns-go-on-and-repeat-no-call` | 69, 110 to 112, 301 | 4 of 156 turns broke it. The three that the verdict prints made each call once. | Not found. The run before showed it too. |
| `no-byte-is-lost-or-repeated` | 58, 146, 148, 149, 280, 281 | 2 of 878 outputs were of commands that ended with SIGALRM. | Not found. |
| `garbage-is-collected` | 91, 131, 179 | Two minutes after deletions, the store had 5,544 MiB where 3,834 were allowed, and 1,261 where 1,143 were. | Not found. The holes that wait while deletions trickle in were not mended. |

The judge noticed 89 of the 90 ways in which the records were then spoiled. It missed that of `held-actors-need-no-leader`, whose only case was already broken.

# The eleventh check

2027-01-09. The model that ran it also fixed what it showed, and changed two things in the check. [A second reader](#the-second-reader) undid one of them.

## Seed 170101, one part at a time

All of the default rounds were played, with 119,139 calls and 1,620 actors. **Two rules were broken as the parts were first judged,** and `silent-node-is-given-up-early` still is.
With both changes, the same four records held all 114 rules, and the judge noticed all 90 spoilings. No part was repeated to get a pass.

It is not a run of `make check-promises` on one commit. The parts ran in turn, on 32 cores that other work shared, and the load was mostly far below that of the last two checks.
A first start of part 1 was ended after a minute, before any fault, so that part 3 could go first.

| part | code | load: median, highest | rounds that were added | first verdict |
|---|---|---|---|---|
| 3 | 3bfd8607 | 44, 63 | None. | `silent-node-is-given-up-early` broke in both of its cases. |
| 4 | 3bfd8607 | 112, 175 | None. | No rule broke. |
| 1 | with the first half of the fix of [KD-56](bugs/KD-56.md) | 124, 393 | `freeze-leader-under-held-actors`, `empty-node-and-store-and-kill-leader`, `silent-nodes-on-a-calm-machine` | No rule broke. |
| 2, with compaction on | with all of that fix | 130, 234 | `empty-node-and-store-and-kill-leader` | `repeats-are-told-the-truth` broke for one id. |

| rule | what the record shows | change to the check |
|---|---|---|
| `silent-node-is-given-up-early` | The actors were given up after 2.24 and 2.56 s. They had no checkpoint, and Python then took 2 to 3 s to start. | See [KB-53](bugs/KB-53.md). **The new round has run only on a swamped machine, so its saved actor has not yet been held to 3.5 s.** |
| `repeats-are-told-the-truth` | A request was delivered before a fault, and lasted: its link leads to the actor's last. Its answer left a frozen router after the registry had been put back. The judge left that call out, lost its delivery with it, and so convicted three true replays. | Such a call's delivery now counts, for the rules against second deliveries too. |

| open question | what these parts show |
|---|---|
| [KB-51](bugs/KB-51.md) | All five nodes that were lost with copies of their logs had their actors served in time. The longest of those rounds took 11.1 s. |
| [KB-52](bugs/KB-52.md) | 3 to 13 requests were answered within 0.6 s of each of six freezes, and 2 to 9 in the 0.6 s before each. |
| [KD-52](bugs/KD-52.md) | Three nodes were given up early, all in part 3, and each 2.2 to 2.3 s after it was frozen or cut off. |
| [KD-56](bugs/KD-56.md) | An emptied server was filled after 45 s in part 3, after 48 s in part 1, and after 16 s in part 2, there at a load of 220. |
| [KB-27](bugs/KB-27.md) | None of 152 turns was late, and none of 1,271 outputs and downloads failed. |

## The second reader

The change to `silent-node-is-given-up-early` was not as strict, and is undone: see [KB-53](bugs/KB-53.md#review).

The change to the deliveries is as strict. Part 2 was judged with and without it, and the four rules that use them had the same numbers of cases.
Only the three convictions went. Their request was delivered 1.9 s before the thaw, and lasted. A delivery during a thaw is still left out.
