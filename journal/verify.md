# Checking the promises from outside

2027-01-04. Status: in use. The entry is also the record of each check, in order, and each section describes the code of its commit.

A runtime that loses work can also report wrongly about it, so its promises cannot be checked from its own headers.
`torpor verify` has each guest keep a hash chain, records what clients see while faults strike, and judges that record afterwards.
People who did not write the system have repeated the check after each round of fixes. Every violation, miss and changed test is listed here.

    sudo bin/torpor verify           # every scenario
    sudo test/verify/check.sh     # those, the probe, and the checks of features and of recovery

`torpor verify` and its checker were written by someone who wrote none of the system, from a statement of the promises and the API, and not from the code.
Those are now in [docs/architecture.md](../docs/architecture.md#what-is-promised) and [docs/api.md](../docs/api.md).
[docs/promises.md](../docs/promises.md) lists the checks. This page says why they look as they do, and what they found.
Unless a section says otherwise, each run shared 32 cores with other builds and tests, at a load of 100 to 190.

## The problem

A client sees headers, and a runtime that loses work can get its headers wrong too. The checker needs
its own way to know what was lost, delivered twice, or said by a *fenced* copy of an actor, which is one that has been replaced.

| option | verdict |
|---|---|
| A counter in the guest, and a linearizability checker | Not built. A rollback is legal, so the model must allow any jump back, and two histories reach the same count. The search also grows with each unanswered request |
| Send the guest's whole log with each answer | Not built. The record grows with the square of the run |
| **A hash chain with kernel randomness in each link** | Chosen. A state names its whole past, so the links form a tree and no search is needed |

Three details did most of the work:

- Each **attempt** carries its number in a header, and the link records it. So "this 503 was never
  delivered" is checked for that attempt, even though a retry with the same id did run.
- A client tells the guest a few links that it knows, and gets only the newer ones. So the tree has no gaps.
- Late output is legal, and output *made* after the fence is not. Only the guest's clock can tell them
  apart. A restored guest may also rightly go on with old work, so a tick of background work counts as a violation only if a request that is kept for good proves it to be one.

## Does it catch anything?

The checker's test plants violations in made-up histories. We also planted bugs in the real node, one at a time. The *gate* is the step at which a node confirms that it still owns an actor, before any output leaves.

| bug | scenario | caught as |
|---|---|---|
| outbound traffic skips the gate | `double-activation`, `cut-node` | promise 3, 14 and 46 times |
| the gate does not ask the registry | `cut-node` | promise 3 |
| a crash is not counted | `restart` | promise 1 |
| a durable answer does not wait | `kill` | promise 1 |
| the ledger forgets ids of older epochs | `restart` | promise 4 |
| `Torpor-Expect-Rollbacks` is ignored | `restart` | the headers' rules |

**At first the check of promise 3 did not see outbound traffic skip the gate.** The guest opened a new connection every 16 reports.
Under a frozen node the dial hung, so what it said after the fence never reached a socket, and only the
node's own counter gave the bug away. Now ticks stay on one connection.

The test was weaker than it looked, or wrong, in four more ways:

- In `cut-each`, the client asked through the router that was cut off, and the fault ended after 8 s
  whether or not anyone had taken over. In two rounds of three no one had. Now the client avoids that
  router, and a fault lasts until the actor has been served in spite of it.
- The double activation test timed its slow request from when it was sent. On a busy machine it was
  delivered seconds later, and the test wrongly said that no call was at work. It now uses the time of delivery.
- The checker took `queue`, `lease` and `restore` in `Server-Timing` for the time that a request was held.
  A request that joins a wake is told of all of it: one showed 3.0 s, and reached the guest in 0.7 s.
  The header now counts as a violation unless the guest's clock shows that the delivery was in time.
- The report of failover left out any that outlasted one request's wait, which are the worst. The test
  that wants a failover measured found that.

## Bugs found

| what | how to see it | state |
|---|---|---|
| 404 for an actor that exists. Its id had been deleted and used again, a router still had the old route, and the old node was cut off | `torpor verify mix --for 150s --actors 4 --rate 40 --lease 2s --checkpoint-every 1s --seed 386746677`; once in 5,890 requests | fixed: the router now says `unconfirmed` |
| 503 came 1.26 s and 1.38 s after the wait, against promise 5. The router itself used 0.75 s of the second that it is allowed | `taskset -c 30,31 go test ./test/faults -run Scenarios/old-disk` on a machine that is otherwise busy | the router now uses 0.45 s. One run since passed, at a lower load |

A seed fixes what is asked, not the timing, so a command only makes its bug likely.

## Longer runs

These runs had four nodes of two workers, with a lease of 5 s and a checkpoint every 2 s, unless the row says otherwise.
Rollbacks include those of guests that were asked to crash.

| scenario | load | requests | faults | rollbacks | violations |
|---|---|---|---|---|---|
| `mix`, 4 min | 20 actors, 50/s | 10,671 | 49 | 63 | 0 |
| `mix`, 4 min, lease 2 s, checkpoints every 0.3 s | 20 actors, 50/s | 8,576 | 45 | 69 | 0 |
| `all-at-once`, 4 min, lease 2 s, checkpoints every 0.3 s | 20 actors, 50/s | 13,145 | 144 | 146 | 0 |
| `mix`, 150 s, lease 2 s, checkpoints every 1 s | 4 actors, 40/s | 5,890 | 45 | 52 | **1** |
| `kill`, 4 min | 16 actors, 20/s | 8,039 | 42 | 72 | 0 |
| `full-disk`, 100 s, checkpoints every 0.5 s | 10 actors, 20/s | 3,262 | 10 | 9 | 0 |
| `outage`, 100 s, checkpoints every 0.5 s | 10 actors, 20/s | 2,420 | 16 | 13 | 0 |
| `wiped-disk`, 100 s | 24 actors, 20/s | 3,071 | 12 | 32 | 0 |
| `crash-in-save`, 100 s | 24 actors, 20/s | 3,332 | 18 | 79 | 0 |
| `rot`, 130 s, 9,724 bits flipped | 16 actors, 12/s | 3,546 | 6 | 9 | 0 |

After bits were flipped on a store server, every checkpoint had three good copies again 27 to 36 s after the last round.
A run writes a lot. Three clusters at 50 visits a second held 14 GB after 100 s.

**Failover** is the time, in the `kill` run, from a node's death to the answer of the last waiting actor with unsaved
work. The target is 6.5 s.

| what died | 7 deaths each |
|---|---|
| a node alone | 4.98 to 5.86 s |
| a node, the registry's leader and a store server | 6.40 to 6.87 s |

An overloaded machine misses the target: 7.5 s on two shared cores, 11.5 s at a load of 440, and once 17.7 s at
a load of 200. That time the registry's reads were timing out, and it took 14.7 s to give the node up.

## A second check, of commit 2720b87

After the last fixes, someone who wrote neither the system nor the checker ran it all again, on a machine at a load
of 25 to 340. **No promise was broken.** Two checks failed, and both were themselves wrong (the first two rows under "Tests that were changed").

| `torpor verify ...` | runs | operations | answers | faults | rollbacks | result |
|---|---|---|---|---|---|---|
| each scenario, `--seed 100` | 20 | 17,456 | 8,429 | 80 | 135 | 19 passed; `restart` was too weak to count |
| `restart --seed 100`, with a longer load | 1 | 730 | 341 | 1 | 3 | passed |
| the storage scenarios, `--hurry --seed 200` | 8 | 7,154 | 3,518 | 25 | 56 | passed |
| the storage scenarios and `kill`, `--hurry --direct-reads=false --seed 300` | 9 | 8,606 | 4,208 | 31 | 43 | passed |
| `mix --hurry --for 4m --seed 400` | 1 | 5,888 | 2,774 | 44 | 31 | passed |

The storage scenarios are `rot`, `wiped-disk`, `old-disk`, `full-disk`, `cut-store`, `crash-in-save`, `outage` and `freeze-others`.
A node that died alone was failed over in 5.14, 5.24 and 6.12 s. With other faults it took up to 7.24 s.

**Upkeep really ran during the long `mix`.** By the nodes' metrics, read each second: 1,906 checkpoints, 2,129 packs collected,
2,516 vacuums, 808 copies made by repair, 552 spare copies removed, and 6.6 GB scrubbed. Compaction had no metric then. The nodes'
allocation profiles show it copying pages, but not how many.

**[The probe](../test/verify/probe.py)** is a Python client with a Node guest, for what the checker leaves out: a copy of `bin/`, restarts
by `argv` with no environment, links taken down, WebSockets and SSE across a kill, egress, outages, Ctrl-C, leftovers and the README.
It checks 180 claims, and all hold. In one of them, 97 `--warm` clones took 5,560 requests while one process of each kind was killed or cut off,
and held just what their answers said. On earlier commits it found two things, both since fixed:

- A guest that listened only on 127.0.0.1, as many servers do by default, could not be reached.
- With every store server frozen, a dropped actor still woke, from their files. It was intact, but now it waits.

### Tests that were changed

| test | was the old one wrong? | verdict on the new one |
|---|---|---|
| the least number of answers that a run needs (its floor) | Yes. It assumes 20 s of load, and on a quiet machine `restart` was over in 5 s: 87 answers of 112 | The load now lasts 20 s. The floor is the same |
| the probe's search for leftovers | Yes. It took a pid that had been used again for a leftover, as we then reproduced | It compares start times too, and still allows no delay |
| `checkRecovery` | Yes: a checkpoint's number says nothing across a rollback | **Too loose:** it excused any checkpoint above the epochs seen. Now only after a `state_lost`. 100 kills passed, with 259 rollbacks |
| `revoke` | Yes: leases are no longer etcd's | **Too loose:** it let work be lost. `all-leases` allows none, and wants every lease to have ended. With the routers' grace set to 0 it fails for 7 actors |
| the memory budget of an idle guest's network | Only under the race detector: 69 to 79 KiB, against 48 to 56 | **Too loose.** It is 64 KiB again, and 96 under the detector |
| `TestMissingPrivilege` | not known* | **Too loose:** any message with "root" passed. It now wants the advice |
| `TestGuestCrash`, `crashAfterLiveCheckpoints` | Yes*: nothing promises exactly one checkpoint | Sound. The guest's own state shows where it resumed |
| the awkward guest | Yes: gVisor has no `MADV_REMOVE`, and the package* changed a folder that the guest watched | As strict. Truncation frees shared pages too, and the gap is documented |
| the leader lookup | Yes: it could not find the leader | The same question, asked another way |
| double activation, timed from delivery | Yes | As strict |
| the guest's clock over `Server-Timing` | Yes | Sound. The clock excuses a request only if it was in time even with the worst skew, and is itself checked |
| the report of failover | Yes | Stricter |
| `lost` need hold only 1,024 ranges | It asked more than the API's document gives | Looser, by that documented limit |
| the source port in the guest's network | Yes*: it expected a move that TCP does not need | The two new tests cover both cases |
| the clean-up of the guest's network | Yes: the test's own stack deadlocked | No assertion changed |
| `fifos_and_sockets`, `locks_and_watches` | Yes: they did not wait for the child to block | Stricter |
| `TestPredictions` | It followed the code from 5/4 to 9/8 | As exact as before |
| `TestDirectReadsDuringVacuumAndRot` | Yes*: its set-up could leave no garbage | Sound, and it now checks that there is some |

\* The old version was never committed, so we judged the new one against the API's document and its author's notes.

## On two cores

The tests with real sandboxes or servers were split among machines of 2 cores and 8 GiB, at 2720b87. One failed: in `double-activation`, the canary (the actor that the scenario watches) was resumed on the thawed node, and its next request, sent at once, was answered by another node. No promise was broken, but
the test was right. A resumed actor counted as idle, so a busy node took its worker back at once, and the request went elsewhere rather than wait.
Our first cure, in db297e7, let it keep its worker for half a second. That was wrong: it still raced, and resumes
could starve other actors (see the third check). Now it gives up its worker as before, but that request waits up to 5 s for one
on the same node. The scenario is unchanged, and then passed 16 times of 16 on four such machines, with seeds 1 and 500.

## One report of a broken order

At db297e7, with three suites sharing the machine at a load near 300, `rot` failed once: a request overtook one that the client had written to the
same router 1.6 s earlier. The checker allows a router 1 s to notice a request. Both ran in one incarnation, whose mailbox refuses a request that its router
numbered before one already delivered. So the order was lost before the router numbered them. The first one's `Server-Timing` suggests that its handler
began 1.9 s after it was written, which points to a starved thread of the client or of the router. A reviewer could not exclude a stall
early in the handler. **This is open:** we changed neither the checker nor the system. A router that logged when it accepted and numbered each request would settle it.
(Both have since been changed: see [the entry on the listener](door.md), which also takes up the late refusals below. [steady-tests](steady-tests.md) has the stall.)

## A third check, of commit db297e7

An outsider ran the 20 scenarios with `--seed 500` (18,759 operations, 81 faults, 137 rollbacks), `mix --hurry --for 2m` (3,435 operations, 37 faults and 31 rollbacks) and the
probe (180 claims). On 32 cores all passed. The 20 s load is as strict as before: the floor and the checker are unchanged, and judge more.

**`double-activation --seed 500` failed in its one run under `taskset -c 30,31`**, on cores shared with other work at a load of about 300. The canary's
request, sent 30 ms after its resume, was again answered by another node. And a 503 came 1.03 s after its wait, against promise 5.

**Resumes that no request follows now hold up other actors.** On 2 workers, a request behind 10 such resumes took 3.3 s, and one behind 30 took 7.5 s.
One behind 60 was refused at 10 s, as were 24 of the 60. On the commit before, it took at most 0.4 s. A pause, a durable request or a deletion just after a resume took
at most 0.2 s. SIGTERM among 20 resumes took 1.4 s and lost nothing; the 18 still queued got `unconfirmed`.

**One stall is unexplained.** With 61 first boots queued and no resume, two of them held both workers for 61 s, got no request, and logged nothing.
29 requests were refused, on time, after their 80 s. It did not recur in 24 runs of 24 boots.

## A fourth check, of commit 8a1ae00

An outsider ran the 20 scenarios with `--seed 500` (18,675 operations, 81 faults, 144 rollbacks) and the probe (180 claims). On 32 cores all passed.

**Resumes no longer hold up other actors.** In three runs on 2 workers, a request behind 10, 30 and 60 resumes took at most 0.06, 0.17 and 0.63 s, and none was refused.
SIGTERM among 20 resumes lost nothing. The stall of first boots did not recur, and is still unexplained: 61 first boots took 32 to 33 s, with at most 1.2 s between answers.

**`double-activation --seed 500` failed again in its one run under `taskset -c 30,31`**, on cores shared with other work at a load of 100 to 210. Its one violation
was of promise 5: a request with a wait of 10 s got `unconfirmed` after 11.07 s, where 11 s is allowed. Its node, which no fault had struck, did not answer,
and the router, which should give up 450 ms after the wait, was 0.6 s late; the cause is not established. The canary's race did not show, but one run does not prove it cured.

## A review of the changes for speed and scale

Someone who wrote none of them read each change to an existing test, at 714203f. Those not listed only add checks, or follow a new signature.

| test | verdict |
|---|---|
| the `full-disk` fault, itself unchanged | **Too loose:** a node's cache now gives way, so its disk did not stay full. The fault now takes that room too, until the cache is empty. It passed its one run |
| `TestMoreActorsThanWorkers` | **Too loose:** on one node, its own cluster cut it from 25 actors to 9. It has 25 again, now on 4 workers and not 12 |
| `storetest.Eventually` | **Slightly loose:** it allowed one more poll after its limit. No longer. The rests between polls are sound |
| a lease of a minute, 8 workers and less memory | Sound. No node is harmed in those tests, and no assertion changed. But a lease that lapses for no reason is now left to `test/faults` to find |
| the time at which `torpor verify` says that a request was written | Sound. The old time came before the bytes had left, so it could report a violation wrongly. The new one is late only if the client's thread is |
| `TestFullDisk` | As strict. It takes the cache's room too, and wants the same refusals |
| `TestOrder` | As strict. The client that leaves now only closes its half, to see that the router has noticed |
| creating a test's actor | A longer wait, but only in the set-up |
| `TestScrubberMendsRotAndDeletesOrphans` | As strict: it rots as many copies |
| the checker's `lost`, the restored registry, and the pager's tests run both ways | Stricter |

The same review attacked [the listener](door.md#what-a-review-found), and [the registry's detection of old disks](member-rejoin.md). On a busy machine, with four clients creating actors, it made
157 kills of a lone node; 20 of a whole cluster, 9 of them with a member left dead; 25 of two members; and 12 wiped or old disks.
Each time every router served again, within 6.2 s, and no node wrongly took the registry for an old copy. No read missed one of the 58,260 creations, and
the fifth of them that were checked at the end were all there. Power was not cut. By reading, one rotten bit in `registry-seen` could have stopped a node for good, so that file got a checksum. It has since been removed.

## A fifth check, of commit 5f47c40

An outsider ran each of these once, after the last fix. **No promise was broken, and no check failed.**

| what | where | operations | answers | faults | rollbacks |
|---|---|---|---|---|---|
| the 20 scenarios, `--seed 600` | 32 cores, at a load of up to about 50 | 18,316 | 9,285 | 82 | 157 |
| `verify load` for 240 s, with 24 actors and a checkpoint every 2 s | four machines of 4 cores and 3 workers, and a client | 7,153 | 3,264 | 7 | 45 |
| the probe: 239 claims | beside the scenarios | 8,625 | | | |

On the four machines, power was lost on one at a time, three times, and once on all together. One was paused for 20 s, one was cut off, and one was cut off one way.
Every fault struck live work. Afterwards `torpor store check` found three good copies of everything.

**Failover missed its target of 6.5 s twice.** The three machines that lost power alone took 5.08, 5.68 and 6.94 s. The slowest also held a registry member and a store server, as did
the second; we do not know which member led. In `kill`, a node alone took 5.09 s, and one with the leader and a store server 6.73 s.

The probe has new claims:

| claim | how it was tried |
|---|---|
| `lost` has no cap | 1,060 crashes of one actor, and a restart. Its 1,060 ranges agree with the guest's own notes on all 2,120 answers |
| a crash loop backs off | at most three ids are spent. Then come refusals on time, with the cause |
| a response with no length | comes whole, is broken off if the guest dies, and is then not replayed |
| a server on `::1`; bulk creation | 1,000 ids in one call, twice. A refused call makes none |
| order through a frozen router | 8 requests 250 ms apart, through the holder and through another |
| a registry member with an old disk | with the only member that has the writes down, the other two serve nothing. Once it is back, nothing is lost |
| a restore from a backup, which `torpor registry rebuild` has since replaced | is not silent, replays an answer given since the backup, and finds an actor made since |
| a store that is away for 40 s | reads of memory and of a mapped file wait, and are right. No process is killed |
| a storm on a capped store | 300 requests in 15 s for 30 cold actors, at 2 MB/s a server, with a wait of 3 s. 19 were answered and 281 refused. The latest refusal took 3.01 s, and the latest delivery 3.12 s |

Two rehearsals on the machines used the same program. One passed. In the other we restarted a machine only after the load had ended, so the judge rightly
found no durable answers after the last fault. After a loss of power SeaweedFS may log "volume growth frozen". Torpor makes the volumes itself, and that server went on taking packs.

| test that was changed | verdict |
|---|---|
| the `full-disk` fault takes the cache's room too | Stricter. It fails if the disk will not stay full |
| `TestMoreActorsThanWorkers`, `storetest.Eventually` | Stricter: both undo a loosening |
| `rot` flips a bit in a small file too | Stricter. Large files get as many flips as before |
| `TestFullDisk` on 800 MiB, not 1,500 | As strict. The disk is still filled to the last byte, and the cache still had 38 packs to give up |
| `stalled_disk`, `TestTrampolinesAreNeverShut` | New. They change no other check |

## A sixth check, of commit a4abba1

One change followed: repair moves a pack that has three copies gently. Another outsider ran everything once more, on 32 cores at a load of 30 to 280.
The 20 scenarios, with `--seed 700`, made 17,696 operations, 8,784 answers, 83 faults and 107 rollbacks. The probe made 239 claims, in 5,689 operations.
**No promise was broken, and no check failed.** In `kill`, failover took 5.16 s, and 6.28 s with the leader and a store server. Separate machines were not tried again.

We also reviewed single packs on five real servers, with no time allowed for moves. A pack of a lost server was copied at once, and a retiring server was emptied at once.
**But two kinds of pack are wrongly taken for safe, and now wait for the slow moves while the node serves.** Without the limit on moves, one review made each safe.

- **Three copies on one machine,** though other machines have servers. `safe` counts servers, not machines. This needs several servers on a machine,
  as when a cluster grows from one or two machines. Until the pack moves, that machine's loss would lose it.
- **Two good copies and a rotten one, out of place.** A review sees only indexes. The scrubber and reads are not limited, so this is no worse than rot in a pack that is in place.

By reading, spare copies are removed at the same gentle pace, so a new server is also slow to relieve full ones.

| test that was changed | verdict |
|---|---|
| `TestAServerThatDiedSinceTheSurveyIsTrusted` passes an allowance | As strict. It still fails when `withoutSilent` is taken out |
| the fleet accepts `already_ran` only after a retry | Sound for a first attempt, where it would be a wrong answer. The old version was never committed. The fleet's deliberate repeat still accepts it with no crash, so only `torpor verify` checks that answers are kept |

## A seventh check, of commit 1e94cc6

Repair now counts machines. A third outsider ran everything once, at a load of 30 to 375: the 20 scenarios with `--seed 831` (19,043 operations, 9,251 answers, 81 faults, 104 rollbacks)
and the probe (239 claims, 10,307 operations). **No promise was broken, and no check failed. But failover in `kill` took 7.97 s, and missed its target of 6.5 s,** at a load above 300. We did not run it again, or trace the cause.
With no time allowed for moves, one review now spreads three copies on one machine over three machines. A rotten copy out of place still waits. Separate machines were not tried again.

## The tests that changed with forks, timers, encryption and drains

An outsider read each change to an existing test since commit 1d2e910.

| test that was changed | verdict |
|---|---|
| the tests of the API, `store check`, checkpoints, packs, the collector, the recovery of a backup, the router, the sandbox, the guest's network and the fleet pass a key, a token, a policy or a port | As strict |
| the golden checkpoint, `TestCopiesOfTransactionsDoNoHarm`, `FuzzDecoders`, the model | Stricter: they only gain cases |
| the simple reference implementation of checkpoints (the twin) forgets its source's ids, and templates are saved under their own fence | Rightly changed: a fork must not have them, and the twin checks that it does not |
| `TestALargeActorStaysWellUnderTwiceItsSize` calls `overLimit` | As strict. That is the half of the old function which it reached |
| the listener's tests set its timeout to an hour | As strict: the listener had no limit before. The new one has a test of its own |
| the pager's rig holds 64 failures, not 2 | Stricter, since a test wants exactly two |
| `TestANameCannotRebindInwards` refuses private addresses; `TestCheckAllow` accepts wildcards and ranges | Rightly changed. The first can cut an old template off from a private host, which the guide now says |
| the layering lets the client use the guest agent's protocol and trees | Rightly changed. A new rule keeps the guest agent from importing the server |
| the injector rests 2 s in `Play`, not in `play`; the checker has two more checks | The same for every old scenario |
| `TestALimitedTokenHasNothingElse` skips what the spec calls public, and lets a reader get a timeline | **The skip was weaker,** since a route could excuse itself in the spec. It now names `/healthz` and `/readyz`. A reader's access to a timeline is documented |
| new, and then changed: the slow stream has 7 ticks a second apart, not 70 | As long, and judged the same. It has fewer bytes in flight. 70 ticks of work could outlast a drain's 30 s on a swamped machine, and be cut rightly |
| new, and then changed: `TestEachRoleSaysWhenItIsReady` asks again after `not_delivered`; the E2B drain cuts its stream after 1 s | As strict: a `ready` that passes still fails `TestEachRoleSaysWhenItIsReady`, and the drain must still lose no output |

Another outsider read two later changes.

| test that was changed | verdict |
|---|---|
| `TestCommandsSayWhatToDo` tries `--count 0`, and no longer a missing `--template` | Rightly changed, and as strict. `--template` now defaults to `base`, so the old refusal is gone. The new case is also a refusal of `actor create` that must come before any call, with its own words. We found no test of the new default, which worked by hand |
| `TestALimitedTokenHasNothingElse` names `/healthz` and `/readyz` | Stricter than the version before, in which any call with a `security` of its own was skipped. It skips by name the two that need no token, so a new call cannot excuse itself |

## An eighth check: tokens, timers, forks, streams and drains

An outsider listed [what the documents now promise](../test/verify/README.md), and wrote clients and a judge for it without reading the code.
`harsh` kills, stalls and cuts off nodes. `gentle` drains and restarts them. `outside` drives real machines.
`journal/verify/check.sh` runs those, all 22 scenarios and the probe, which needed no change. **No record broke a promise as the documents state it.**

| what | commit | where | calls | commands | faults | rollbacks |
|---|---|---|---|---|---|---|
| the scenarios, `--seed 900`, and the probe's 239 claims | 4ee98ff | 32 cores, at a load of up to 490 | 21,882 | | 96 | 126 |
| `harsh` | 4ee98ff | 32 cores, beside the scenarios: 584 s in all | 22,287 | 419 | 11 | 155 |
| `gentle` | 4ee98ff | 32 cores, beside the scenarios | 11,950 | 165 | 15 | 0 |
| `harsh` and `gentle` | aa86aab | a load of about 200 | 37,325 | 666 | 26 | 166 |
| `harsh` | 9dcab08 | a load of up to 580 | 19,831 | 188 | 11 | 81 |
| `outside` | 5d734db | four machines of 8 cores, and a client | 18,004 | 281 | 6 | 158 |
| `outside` | 4ee98ff | four machines of 8 cores, and a client | 26,064 | 444 | 8 | 203 |
| `verify load`, beside `outside` | 4ee98ff | four machines of 8 cores, and a client | 7,750 | | 8 | 57 |

Most rollbacks are guests that were told to exit. On the machines, power was lost four times on one and three times on all, two were paused, and there were
five partitions: one way, two against two, and with a loss of power behind one. Afterwards the store had three good copies of everything.
A revoked token was last taken 4.2 s after its revocation, against the 5 s promised. A stream outlasted its token by 1.9 s at most.

What a user should know:

- **An orderly stop can lose a timer that the guest remembers.** Send a request that takes 12 s and then sets one, stop the cluster, and start it again. The client gets
  `interrupted`, the guest finishes after its wake, no rollback is counted, and the timer never fires. api.md says so. The load has no such request, so we tried it by hand.
- **Timers can be minutes late.** The median was 0.2 s. One whose call had failed seven times, most likely by crashing its guest, came 221 s late. At a load of 580 the median was 5.7 s,
  and timers that crashed nothing were up to 126 s late, on actors whose other timers did.
- **A registry member is slow to come back from a partition.** After a cut of 13 to 20 s, `torpor ready` took a further 14 to 35 s. The other two served meanwhile.

These were the check's own mistakes, and what was changed for them:

| mistake | change |
|---|---|
| The guest exited just *after* answering a timer. That answer is durable, so the checkpoint held the decision, and it was the documented crash loop | It exits before the answer, and a client crashes it at about the time of others. That run was abandoned |
| At a load of 380, one `gentle` run judged 489 writes under [rule K1](../test/verify/README.md), and a run needs at least 500 (its floor) | The floor is the same. The load now goes on until it has made 60 forks |
| Two planted faults chose a request that the rule does not apply to, so they failed two runs | They choose one that it does. No rule changed |
| The audit waits 150 s for timers, but repeated crashes may put one off for longer | No run failed. A timer's call now crashes the guest only in its first 20 s |

One run of `check.sh` was stopped at a load of 580, because the disk was filling: `rolling` had taken five minutes, and held 4.9 GB.

## A ninth check, of commit df1809c

After the last fix, another outsider ran `check.sh` once, with seed 1117. It took 611 s on 32 cores, beside a whole `make test`, at a load of 40 to 370.
**All 32 parts passed, and no record broke a promise.** Separate machines were not tried again. The timer that an orderly stop can lose, above, is not fixed.

| what | calls | commands | faults | rollbacks | planted faults found |
|---|---|---|---|---|---|
| the 22 scenarios | 20,661 | | 95 | 67 | |
| `harsh` | 25,575 | 479 | 11 | 204 | 22 of 22 |
| `gentle` | 14,622 | 264 | 15 | 0 | 24 of 24 |

The probe's 239 claims hold. In `kill`, which ran first, at a load of about 40, failover took 5.14 s, and 5.39 s with a registry member and a store server.
The target is 6.5 s. In `all-at-once` it took 2.6 to 5.0 s. A revoked token was last taken after 4.0 s. In `harsh`, timers were 0.26 s late at the median, and 36 s at worst.

| test that was changed | verdict |
|---|---|
| `testDamage` finds the encrypted pages | As strict. It flips the same bit in as many copies. With a page's failed tag ignored, both cases fail: "the guest answered" |
| "streams go on" waits for `Epoch + 2` | The old one was wrong. A GET gives the registry's epoch, so the next checkpoint may have been cut before the last word. This is the first that must hold it, and the assertion is the same |
| two of E2B's cases want the next call's `data_loss` | Stricter. One case also shows that the refused call did not run. The other excuses the error only if the start itself was told |
| a link's target is absolute | As strict: still one exact value. It is a dangling link, and the SDK's test adds a live one |
| `TestANameCannotRebindInwards` | Stricter. Two addresses go from allowed to refused, eight more are refused, and three public ones must pass |
| `TestCheckAllow` | As strict. Two refusals became features, and five malformed neighbours take their place |
| the search for secrets | Stricter: it only gains secrets and places. Its key of an actor's packs matches `pack` today, but nothing would tell if they drifted apart |
| the load goes on until 60 forks | The floor and the rules are the same. The added forks come after the last fault, so they could pad a weak run. Here none were needed: 230 and 154 forks and snapshots came before it ended |
| two planted faults pick another request | As strict. No rule changed, and a planted fault with nothing to spoil still fails the run. Only one of the two changes is in the history: we read the other as it stands |
| a timer's call crashes its guest only in the first 20 s | **A lighter load,** though no rule changed and no failure prompted it. A call that keeps crashing until its tries are minutes apart is no longer tried. Here 6 of 603 timers fired later than that |

**The last fix was to the listener.** Its test failed three times of three without it, and passed three times with it.
Authenticated connections, and anonymous ones that have just arrived, are still bounded by the listener's limit on connections.
Anonymous connections whose bytes the server has yet to read were outside that bound before, and still are. Now the two add up, so the peak can be higher by 7/8 of the limit.
With a limit of 16 connections, 40 authenticated ones and 40 such anonymous ones, the listener held 50, where it had held 40. At its first check after their bytes were read, it held 15.

## A tenth check: reboots, limits, rebuilds and a full store

An outsider listed [the new promises](../test/verify/README.md#the-check-of-recovery), and wrote clients and a judge for them without reading the code.
**No record broke one of the five promises, or a new one. The probe found one broken promise of `--netns`, which is fixed.**
Commit 85cdb48 has no `prefetch`. Commits 4e0c257 and 947d099 have it, and the compressed and parked tiers. The machines had 8 cores each, unless it says otherwise.

| run | commit | calls | faults | reboots | answers lost | verdict |
|---|---|---|---|---|---|---|
| `lone`, three times, once on 32 cores at a load of about 90 | 85cdb48 | 12,908 | 21 | 127 | 132 | passed |
| `cluster`, three times | 85cdb48 | 19,676 | 33 | 196 | 202 | passed |
| `full`, as first written | 85cdb48 | 5,173 | 2 | 92 | 0 | passed. **A second run failed:** see below |
| `full`, as it is now | 85cdb48 | 4,961 | 2 | 70 | 0 | passed |
| `outside`, on four machines and a client | 85cdb48 | 12,170 | 7 | 143 | 87 | passed, **after two rules were fixed:** see below |
| `lone`, three times, once on 4 cores | 4e0c257 | 13,528 | 21 | 152 | 80 | passed |
| `cluster`, twice | 4e0c257 | 16,489 | 22 | 147 | 151 | passed |
| `full` | 4e0c257 | 6,776 | 2 | 82 | 0 | passed |
| `lone` and `cluster` | 947d099 | 13,106 | 18 | 191 | 92 | passed |

Every lost answer was counted in `Torpor-Rollbacks` and listed in `lost`. No id ran twice, not even one that a rebuild may forget.
The judge found every planted fault, of 29 to 34 in each record. It also objects to a true record of 85cdb48 when it is told to expect the new monotonic clock.

The older parts ran too. `harsh` and `gentle` passed on 85cdb48, with 39,942 calls. So did the probe, but for the two claims below. All 28 scenarios passed with `--seed 900`,
on 4e0c257 or 947d099. The five that cut links could not run at first, because those machines lacked `nft`.

**On the four machines,** all lost their power four times under load:

1. All came back at once.
2. One member had been dead for 8 s before. Another came back from a copy that was 18 s old, and the machine of the only current one stayed down for 30 s.
3. One member came back from that same copy, and another's machine stayed down for 25 s.
4. Every member's folder was emptied, and `torpor registry rebuild` brought back 63 actors and 25 templates in 4 s.

In the second and third cases nothing was served until the missing member returned. One machine was also cut off, and then two from two, with a loss of power behind that.
Afterwards the store had three good copies of everything.

### What it found

- **`torpor up --netns` did not reach the machine's other addresses where `arp_ignore` is 1.** The probe failed two claims on such a machine. Each namespace has on-link routes to
  those addresses, and the bridge did not answer ARP for them. Now it does. `TestANamespaceReachesAMachineThatSetsARPIgnore` fails without that, and the probe then passed on such a machine.
- **Two documents were wrong.** full-store.md said that a reboot waits behind held requests, and it does not. registry.md said that two members serve if one of them has everything,
  but they wait if that one knows the other's disk to be old.
- With a full store, a reboot with a wait of 4 s got its 504 after 6.9 and 7.5 s. It had begun in time, so we do not count that against promise 5.
- A store server that is started again logs "volume growth frozen" as an error. We saw no harm from it.

### Tests that were changed

| test | what was wrong | what it is now |
|---|---|---|
| the probe's `restore` | Its commands are gone | It has the same claims for a rebuild, both by the command from empty folders and by `torpor up` from old ones. An actor made since must have its own name |
| `full` | In its second run, saves resumed 3.6 s after the deletions, but a waiting reboot did not end in 150 s, and the store was full again. By our estimate the load was at fault: the disks had about 290 MiB each, two unsaved actors needed about 270, and snapshots kept coming. The disks were gone before we could measure their garbage, so **that is not proved** | The deleted actors hold about 700 MiB of each disk, and each of the others has about 64 MiB unsaved. The two minutes now apply to the reboot too |
| rule G5, on what a rebuild must raise | It took an answer for one after the rebuild, though it came in the 0.7 s that cutting the power took | It goes by a time at which every node was down. In that record it applies to 15 pairs of answers, and not 12 |
| P5, "a refusal is late" | It objected to a 504 that came 12 s after a request had been delivered, when the node was cut off. A delivery keeps promise 5 | It excuses a 504 only if that says that the request was delivered, and a fault that can take a node away was under way before the deadline |

**The whole of `check.sh` has not been run since it changed.** Its parts were, one at a time, and they add up to about 3,500 s for the seven clusters that it runs at once. It prints its time and its peak use of the disk.
A review found a race between a prefetch and a reboot in 4e0c257. We then added a client that provokes such races, but its one run on that commit did not hit the bug.

## A review of the tenth check's changed tests

Someone who wrote none of them reviewed those changes, at 1a560a8. The machine's load was 30 to 290.

| change | was the old test wrong? | verdict on the new one |
|---|---|---|
| the workload of `full` | **Yes, but it also showed a weakness.** It can need more room than its deletions free. In another run, enough was free, but on the wrong servers ([full-store.md](full-store.md#room-on-the-wrong-server)) | It is stricter about the reboot, and lighter about room. The old workload is back, unchanged, as the mode `tight` |
| rule G5 | Yes. An answer can come between the start of a fault and the last death | As strict. It drops only pairs whose second request was sent while a node still lived |
| the excuse for a late 504 | Yes. A delivery keeps promise 5 | **Too loose:** it took the router's word for the delivery. Now the excuse fails if a retry ran, as in `torpor verify`. A planted fault shows the difference |
| the probe's rebuild | Yes. Its commands are gone | Stricter. Every claim is kept, and is tried in two ways |
| `cluster` gained `--hurry`, which the tenth check does not list | No failure is recorded | It meets more races, but repair has it easier. One run without it passed too, with 9,599 calls |

**`tight` ran four times on the code as it is, and failed twice.** In every run a pause, a reboot and a DELETE were accepted, and saves went on within 9 s of the deletions.
One failure was the reboot that found no room. In the other, our own client hung up on a durable request after 50 s, and the judge called that a dropped request.
It had been delivered in 1.6 s, and its retry got the answer once there was room. The rule was wrong, since a durable answer must wait for its save.
It now excuses a timeout only of a durable request, during a fault that stops saves, and if the guest's clock shows a delivery in time.
Two planted faults test that, and the same record then passed. **The reviewer wrote this change and the one to the 504, so both got [a second reader](#the-reviews-open-failures).**

**Two scenarios of `torpor verify` failed, with `--seed 900`. [The next section](#the-reviews-open-failures) says what became of them.**

- `full-machine` failed in one run of 16: `torpor ready` still said that the store was full 90 s after the deletions. The others recovered in 2 to 11 s.
  In the failed run most requests were served again for 50 s, without `ready` passing, and then refusals returned.
  **The cause is not established.** One guess is room: the store holds about 1,000 MiB when its disk is filled, and the load would take it to 1,300. The deletions free about 290, and the reserve is 96.
- `ladder` failed on 8 busy cores, where no guest of the chosen node met a spoiled image in two minutes. No promise was broken. It passed its one run on 32 busy cores.

We also read the round's other changes to existing tests, which [three](catalog-review.md) [earlier](ladder-review.md) [reviews](reboot-review.md) had mostly covered. No limit, timing, workload or seed was loosened.

| test | verdict |
|---|---|
| `rootOf` in `test/distrust` | As strict. It tells the two roots apart by their mounts, and fails if the one that it wants is missing |
| the golden checkpoints, and `Plain` and `RootIn` in `pack_test.go` | Rightly narrower. The formats and the code that they tested are gone. A store from before version 3 cannot be read |
| `TestAParkedGuestIsClosedOnlyIfItIsLongGoneOrTheBoundNeedsIt` | As strict. Both sizes followed the mark down to fifteen sixteenths, and still lie on each side of it. The system test that had failed is unchanged |
| `TestAFenceStopsOpenConnections`, the fleet's stand-in, and the rigs | As strict. They gain a deadline or follow a signature |

**The change to [repair](repair.md#a-retirement-that-did-not-end) is sound.** Two of its three new tests fail without it, and the third guards older behaviour.
No test covered the steps between two removals, so two tests and two planted bugs were added. A real server's status decodes alike with both JSON packages.
`TestReplaceEveryServerUnderLoad` passed 3 times of 5 on two cores, beside eight busy loops and other work. **It failed twice,** at a load of 250 to 290, with 123 and 174 packs left.
It needs about 40 s of processor time, and then had about a third of a core. In a traced run on one such core, the count fell steadily from 477 to none.

## The review's open failures

**`full-machine` had found a real wedge, which is mended.** [Replaced pages filled the store](full-store.md#a-store-full-of-replaced-pages). The scenario is unchanged.

**`ladder` left its fault to chance, so the test was changed.** On two cores, the old scenario failed one run of two.
Wakes queue for a node's RAM there, and the node closes its parked guests before they are wanted again. That breaks no promise.

- Our first change parked the canary under load. It failed its one run: in 90 s, no guest of that node woke from the parked rung.
- Now the load has the same 90 s as before to meet a damaged image. If it does not, the test no longer fails at once. It suspends the load, parks the canary,
  damages the images, and has the canary check all of its memory. It fails if no page is lost in another 90 s.
- It passed both runs on two cores, and one of their four faults needed the canary. It also passed a run in which we forced both faults that way.
- The price is that this scenario no longer fails if a loaded node never wakes a parked guest.

**The second reader's verdict on `ladder`: the change was not as strict.** The canary's wake, made with the load suspended, also satisfied the final check
that some guest woke from the parked rung. That check now leaves out the wakes that the fault arranged, so the load itself must wake a parked guest on some node.

- We found no way to make a parked wake under load certain on two cores. We tried to resume the load just before each wake of the canary.
  The queue for RAM then never drained, and the node closed the canary each time. We dropped that.
- So the restored check still rests on the load. It is met by any of four nodes, in the whole run and 90 s more, and no run has missed it.
- One difference from the first form remains. If the load meets no damaged image in 90 s, the canary meets one while the load is suspended.

**These runs also showed a wrong rule in the checker. Its replacement has had [a second reader](#the-second-reading-of-two-changes).** The guest dates a link after its audit of all its memory,
and the checker took that date for the delivery. On two busy cores an audit takes over 10 s, so deliveries within their deadline were reported as late.
A link now has the audit's duration, and the same limits apply to the moment before the audit. One new test has a long audit that began in time, and another has one that began late.

Every run is below. All had seed 1, and shared their cores with other work. A forced run goes straight to the canary.

| the test's form | cores | result |
|---|---|---|
| load resumed before the wake, old checker | 8 | passed; a forced run passed too |
| load resumed before the wake, old checker | 2 | **failed:** two audits were reported as late. They had been held for 10.0 and 10.2 s, and 11 s are allowed |
| load resumed before the wake, old checker, forced | 2 | **failed:** the canary met no damaged image in 90 s, and five audits that had been held for 2 to 8 s were reported as late |
| load resumed before the wake, new checker | 2 and 8 | both passed, and neither needed the canary |
| final form | 8 | passed without the canary |
| final form | 2 | passed, and one of its two faults needed the canary. A forced run passed too |

Someone who did not write the reviewer's two changes to `judge.py` has checked them against promises 4 and 5:

| change | verdict |
|---|---|
| `ran_later` | **Right, and stricter.** A delivery spends the id, so a later attempt that ran disproves the router's word. It only takes an excuse away. It misses a retry that ran and whose own answer was lost, as the rule did before |
| `gave_up_on_a_save` | **Right, and as strict as the promise.** Promise 5 bounds the delivery, and a durable answer must wait for its save. The excuse needs the guest's own record of that very attempt, made by the deadline, so a dropped or late request still fails. It holds for the whole fault, which includes the filling of the store and the recovery |

One more run of `tight` passed, with 5,671 calls. The judge found all 37 planted faults in it, among them the three for these two rules.

## An eleventh check: all of `check.sh`, after the work on speed and the refactoring

Someone who wrote none of the code ran the whole check, with its own seed of 900, on 32 cores at a load of about 80 to 260. It ran twice, because a fix to the router landed during the first run.
**Commit 5abe435 passed all 44 parts, in 553 s. Commit d657635 passed 43, in 541 s, and failed the judging of `full`.** No record broke one of the five promises.

| parts | 5abe435 | d657635 |
|---|---|---|
| the 28 scenarios of `torpor verify` | each passed: 28,148 calls, 130 faults, 175 rollbacks | each passed: 28,059 calls, 130 faults, 176 rollbacks |
| the probe's `one`, `three`, `four`, `disks`, `store` and `crashes` | each passed: 257 claims | each passed: 257 claims |
| `harsh`, recorded and judged | passed: 21,008 calls, 11 faults | passed: 22,644 calls, 11 faults |
| `gentle`, recorded and judged | passed: 9,315 calls, 15 faults | passed: 11,369 calls, 15 faults |
| `lone`, recorded and judged | passed: 5,405 calls, 7 faults | passed: 5,181 calls, 7 faults |
| `cluster`, recorded and judged | passed: 8,272 calls, 11 faults | passed: 8,802 calls, 11 faults |
| `full`, recorded and judged | passed: 6,371 calls, 2 faults | **failed rule H2 once:** 5,522 calls, 2 faults |
| all calls, without the probe's | 78,519 | 81,577 |

The judges found every planted fault. In the first run, a node that died alone was failed over in 6.1 s, and in up to 7.6 s when other faults came with it.
Each run used 14 GiB of disk at its peak, and not the 10 GB that the script had named. The script needed no mending.

### The failure of `full`

Rule H2 wants an overdue actor's request to be refused with the cause, and this request got 200. **The actor was no longer overdue, so the answer was right.**

| time | what the record has |
|---|---|
| 0 s | The actor answers four requests in epoch 3, and its save fails because the store is full |
| 11 s | Its request gets 503, with the cause. The test concludes that it cannot be saved, and waits 8 s |
| 19 s | Its request gets 200 with `Torpor-Checkpoint: 19`, so its work has been saved. The count of rollbacks is 0, and its final audit finds all 8 requests |

The test assumes that its hogs take all the room that comes free, but they only compete for it. Other actors' saves, and the hogs' own, went on completing while the store was called full.
We did not establish which deleted or replaced pages made the room. Rule H1, that nothing is delivered while a save is overdue, held all 3,419 times.
**We did not run the part again, and did not change it, so it stands as failed.** A replacement must keep this actor's save from fitting, and must still require a refusal that names the cause.
To excuse the 200 alone would be weaker. The replacement will need a second reader.

### The new rule H2, which has had [a second reader](#the-second-reading-of-two-more-changes)

Someone else read the record and agrees that the rule was wrong. [full-store.md](../docs/full-store.md) promises delivery as soon as the save is complete.
Sixteen durable requests to other actors completed in the 8 s between the refusal and the 200, so the store was taking saves.
To keep the save from fitting would change the workload, so only the judge has changed. No cluster was run again.

With two servers down, the request must be refused with the cause, as before. On a full store it may get 200 instead, but only if all of this holds.
Each row has a planted fault in `plant.py`.

| what must hold | planted fault |
|---|---|
| Its `Torpor-Checkpoint` covers every earlier answer of the actor | `deliver_without_a_save` |
| The count of rollbacks has not changed, so that work was saved and not dropped | `deliver_after_dropping_the_unsaved_work` |
| The same actor was refused between its last answer and this request | `deliver_with_no_refusal_before` |
| Each of those refusals was a 503 that named the cause | `blame_the_workers_before_a_save` |
| The outage is the full store | `claim_a_save_while_servers_are_down` |

Both saved records pass the new rule, and the judge finds 42 of 42 planted faults in each. The change that those five start from, a 200 after a true save, raises no objection from H2 by itself.

A run that passes in this way shows less in two respects:

- The judge takes `Torpor-Checkpoint` as proof of the save, as H1 does. No crash follows that would expose a false header.
- The pause that comes next meets an actor that is no longer overdue, so H3 sees an overdue pause only with two servers down. The judge prints a note when this happens.
  The reboot and the DELETE go to other actors. In this record, that reboot still had to wait for room.

### The second reading of two changes

| change | was the old rule wrong? | verdict on the new one |
|---|---|---|
| 399492c, which takes a guest's audit out of the time to delivery | Yes. The audit begins after the guest has the request, and promise 5 ends at the delivery | **Sound.** A request with an audit is now judged as one without |
| e0ef188, which counts only the load's own parked wakes in `ladder` | Yes. A wake with the load suspended could pass the final check | **Stricter,** and that check is again as strict as at first |
| 9ea76cc, which keeps the load suspended while the canary meets its damaged image | Yes. Nothing promises that a node which is short of RAM keeps a parked guest | **Not quite as strict.** A run can pass in which no damaged image was met under load, and only a line in its log says so |

**Can a late delivery now pass?** We gave the checker 2,420 made-up histories, with delays and audits of 0 to 30 s, with and without a fault, and with a true or a false `Server-Timing`.
The old rule accused 34 that were in time, and the new one none. The new one caught every late delivery whose `Server-Timing` was true, and no audit changed its verdict.
But 104 late ones with a false `Server-Timing` now pass, which the old rule caught only because the audit was added to their delay.
They fall in a gap that every other request already had: **if `Server-Timing` understates the delay, the guest's clock convicts only a delivery that is over 10 s late, with no fault near.**
A wait behind a slow request is the exception, and is always judged.

So we also judged the real records without that allowance, during faults too. Of the 25,309 deliveries in the scenarios, nine came after the deadline through a router that was running.
Each of those had already been answered in time with 504 `unconfirmed`, which keeps promise 5. The longest audit took 9.2 s.

In both runs of `ladder` here, the load itself met both kinds of damaged image, so the canary was not needed and the weaker way was not taken.

### What is promised, and what these records are not judged against

The five promises are applied to the calls of the scenarios, and of the checks of features and of recovery. [promises.md](../docs/promises.md) and [the check's README](../test/verify/README.md) list the rules. This table has the rest.
Many of these have tests of their own, but not under these faults.

| source | judged | not judged |
|---|---|---|
| promise 1 | the newest checkpoint, epochs, `lost`, durable answers, the hold on an overdue actor | that bytes are synced, since `kill -9` leaves the kernel's cache; the time to a checkpoint during a fault |
| promises 2 to 4 | pauses; fenced answers, streams and outbound traffic; ids and order | the order of requests that reach a router close together: `torpor verify` allows 1 s, and the API says 100 ms |
| promise 5 | refusals, drops, hangs and deliveries | the gap above |
| "intact" | memory, files, clocks, the kernel's randomness, terminals, sockets and a mapped file | locks, files' metadata, deleted files that are open, and memory that a guest has given back. No guest is a large real program |
| architecture.md | wakes from every rung; damaged images and packs | that a wake costs what it touches; the bounds on RAM, disk and threads; the order of fills and of the store's link. Nothing shows that compaction or the volume's read-ahead ran, though wrong bytes from either would be seen |
| api.md | headers, replays, most errors, timers, tokens, forks, drains, TLS, a PATCH of memory | most of the table of limits, `--max-busy`, `port_closed`, `Torpor-Timer-Error`, a PATCH of `allow_egress`, the effects of `cpus` and `disk`, a timer's 250 ms, and the Go client's retries |
| reboot.md | files and ids are kept, the count rises, repeats do nothing, and a full store only delays it | rescues, `started: false`, `needs_reboot`, retired builds and upgrades |
| full-store.md | the hold, its cause, `torpor ready`, and recovery in two minutes | the formula for room (`tight` is left out), each user's reserve, metrics and alerts |
| registry.md | lost, old and cut-off members; rebuilds; which ids may be forgotten | the times that a member's failure costs, that garbage goes, `--accept-loss`, two registries on one store, and a bucket as the store |

Two things that were asked for are in neither the documents nor the check: an actor's state `waiting`, and an outbound connection that counts as a hold.

## A twelfth check: all of `check.sh`, after the last fixes

Someone who wrote none of the code ran the check once, with its own seed of 900, at a load of about 50 to 225.
**Commit 984a275 passed 43 of the 44 parts, in 543 s, and failed the judging of `harsh`.** No record broke one of the five promises.
There were 82,930 calls without the probe's: 29,296 in the 28 scenarios, 21,624 in `harsh`, 10,960 in `gentle`, 8,970 in `cluster`, 6,781 in `full` and 5,299 in `lone`.
The judges found every planted fault. `full` passed by a refusal, and `crash-in-move` needed no arranged moves.
Commit 75f928a, which checks a port before a change of the secret, landed later and is not covered.

### The failure of `harsh`

Rule T3 wants a timer's effect to be there once. It failed in one of 532 cases: a guest that remembered setting a timer once got two calls for it, with different ids.

| time | what the record has |
|---|---|
| 0 s | The guest sets the timer for 5.4 s later, and that is saved |
| 0.1 s | A second request sets the same timer for 7 s later. The node is stalled 0.1 s after that, the request gets 502 `interrupted`, and a rollback undoes it |
| 6.2 s | On another node, the guest gets the call that it remembers |
| 7.4 s | It gets a second call, which it notes as unwanted. This is 0.3 s after the undone request's time |

So the second call is very likely the undone request's timer. We infer that from the times, and did not see the registry's entries.
[The API](../docs/api.md#timers) allows it: "A crash may also leave a timer that the guest does not remember". The rule seems to be wrong, since it allows no extra call when the guest remembers exactly one setting.
**We did not run the part again, and did not change the rule, so it stands as failed.** A replacement should allow one extra call only for each setting that a rollback undid, and will need a second reader.

**The rule has since been replaced,** by someone who wrote neither it nor the timers. The rule was wrong: the second setting reached the registry before its checkpoint, as it must if no remembered timer is to be lost,
and the API allows what is then left. The new rule allows one extra call for each request that set the timer, was not refused, and is missing from the guest's memory, in an actor that has been rolled back.
A timer that repeats is also set in answers that no client sees, so for those it allows two calls for each rollback, and nine at most.
The old rule allowed nine extra calls whenever the guest remembered no setting or several, so the new one is stricter there.
A new planted fault adds two calls for one undone setting, and the judge finds it. With only one call added, the judge accepts the record.
The new rule held in all 1,098 cases of two runs of `harsh`. The first of those failed another rule, because of [a change in the system](lifelines.md#what-we-got-wrong).

### The second reading of rule T3

Someone who wrote neither form of the rule read 087d890. **The old rule was wrong:** the API says that a crash may leave a timer that the guest does not remember, and the rule allowed none beside a single remembered one.
**The new rule was stricter in most cases, but weaker in one.** An undone setting excused an extra call at any time, even before that setting was due.
Such a call can only be a true duplicate, and the old rule refused it. The judge of 087d890 missed it when it was planted.

An undone setting now excuses a call only if the timer's last call came at that setting's time or later. The recorded failure meets that, by 0.3 s.
The judge finds the new planted fault, and still accepts one extra call that comes in time. One run of `harsh` broke no rule in 24,070 calls, with 570 cases of T3, and all 24 planted faults were found.
The second reader wrote this condition, so it needs another reader in turn.

That run was also the first with `--deny-egress`. The features' script, the probe, `torpor verify` and the benchmarks had all started their clusters without it, and now have it.

### The second reading of two more changes

**735d9e9: the old rule H2 was wrong.** Promise 1 holds requests only while an answer is unsaved, and in the record checkpoint 19 covered all of that actor's answers, with no rollback.
**The new rule is as strict about the request, but a run can show less.** It still needs a refusal that names the cause, and it accepts a 200 only after a reported save.
But such a run passes with no pause of an overdue actor on a full store, and H3's floor still counts that pause. Only a note says so. That did not happen in this check.

**2767601 does what the second reader of [`crash-in-move`](steady-tests.md#the-second-readers-verdict-on-crash-in-move) asked.** The round for `fill` is again exactly what it was before f46a271,
so a node that finishes no fill under load fails it.

## A thirteenth check: waiting actors, outbound calls and secrets

Someone who wrote none of that code listed [its promises](../test/verify/README.md#the-check-of-waiting), and wrote a check of them, two scenarios for `torpor verify`, and [a model](model.md#waiting-actors).
The rest of `check.sh` was not run. **One bug was found, by reading, and is fixed:** a call could reach its server before its loss would have counted as a rollback.

The last runs were of 64a8877, at a load of 20 to 70. They broke no rule, and the judge found every fault that was planted in their records.

| run | requests | outbound calls | faults | what it met |
|---|---|---|---|---|
| `waiting-gentle` | 4,204 | 553 | 6 | 46 turns changed nodes. No E2B sandbox's tick was over 2.4 s late. |
| `waiting-harsh` | 3,696 | 423 | 9 | Rollbacks undid 20 calls. A killed node was off the list in 0.3 s. No sandbox's tick was over 30 s late. |
| `waiting-tight` | 2,005 | 71 | 1 | Waiting actors were told to leave RAM 55 times. |

`waiting-crash` and `waiting-drain` passed all six of their runs. They take 33 to 49 s at a load of about 130. They took 69 and 148 s on two cores, and 190 s at a load of about 500.

### Bugs that were planted in the system

| bug | `waiting-drain` | `waiting-gentle` |
|---|---|---|
| A preempted guest gives up its worker, and is not stopped. | It fails with `ErrWorkers`. | W1 fails 76 times. |
| An actor leaves its node without waiting for its call. | It fails with `ErrCalls`. | W8 fails 26 times. |
| The code from before running sandboxes made progress. | It has no such rule. | W16 fails for all six sandboxes. |

The first two were in one build. The other rules have been shown to fail only on spoiled records.

### The runs that failed, all by the check's own mistakes

Each change below was made by the check's author, after a run had failed. **The last two changed rules that had been committed, and have had [a second reader](#the-second-reading-of-rules-w5-and-w8).**

| failure | cause | change |
|---|---|---|
| 13 turns did not go on (W7). | The guest answered before it began its first call. It was then idle, and was rightly put to sleep. | It answers once that call has been sent. |
| One turn did not end in 30 s, at a load of about 500 (W7). | It was making calls all the time, and ended after 32 s. | The client's patience runs from the turn's latest call. |
| Runs did too little (R2). | Few GETs fell in a silence far from any fault. The guest that was to call when idle had been put to sleep for its worker. | W3 covers the whole of a call. That guest runs once the load has stopped. |
| Three calls were repeated (W8). | The node was killed over 20 s after those turns had ended, and the newest checkpoints were from the middle of them. The count had risen. | Calls are judged up to the last answer that has the turn's own count. With no rollback, that is the whole run. |
| A silent actor was saved three times (W5). | A client had resumed it on the node where it was, which gave it a worker. | A silence with a resume in it is not judged. |

### The second reading of rules W5 and W8

Someone who wrote neither form of the rules read 7066df8, and the table above. **Both old rules were wrong, and neither new one was as strict.**

| rule | why the old one was wrong | what the new one let pass | what it wants now |
|---|---|---|---|
| W5 | A resume gives the guest a worker, so the actor may rightly be saved once more. | Any number of saves, in a silence that had a resume anywhere in it. | The silence is split at each resume, and each part has the old limit. |
| W8 | A rollback to the middle of a turn rightly repeats its calls. | Any number of repeats after the last answer with the turn's own count, even before the fault. | Each later rollback explains one repeat of a call, and none before its fault. In `waiting-harsh`, so does each further fault, which can break the repeated call. |

A new planted fault repeats a call 30 times after one rollback, and the judge finds it. No planted fault is aimed at the split of W5.
The second reader wrote these conditions, so they need another reader in turn.

## A fourteenth check: all of `check.sh`, after the last fixes

Someone who wrote none of the code ran the check once, with its own seed of 900, at a load of up to about 230. The product was that of 9145e3a, and the rules W5 and W8 were the stricter ones above.
**It passed 51 of the 52 parts, in 749 s, and failed the scenario `full-machine`.** No record broke one of the five promises. The judges found every planted fault.

| part | calls | faults | result |
|---|---|---|---|
| the 30 scenarios of `torpor verify` | 35,303 | 133 | 29 passed, and **`full-machine` failed.** There were 248 rollbacks. |
| the probe's six parts | | | All 257 claims held. |
| `harsh` | 21,509 | 11 | passed |
| `gentle` | 10,151 | 15 | passed |
| `lone` | 4,733 | 7 | passed |
| `cluster` | 8,368 | 11 | passed |
| `full` | 6,722 | 2 | passed |
| `waiting-gentle` | 4,299, and 567 outbound | 6 | passed |
| `waiting-harsh` | 3,440, and 375 outbound | 9 | passed |
| `waiting-tight` | 2,072, and 78 outbound | 1 | passed |
| all, without the probe's and the outbound ones | 96,597 | 195 | |

In `kill`, the last actor of a dead node answered after 5.3 s. The check used 14 GiB of disk at its peak.

Three scenarios ran once more beside it, with `--direct-reads=false --seed 900`, so that every read went through a store server. All three passed:
`rot` with 2,162 calls and 2 faults, `cut-store` with 991 calls and 3 faults, and `waiting-crash` with 787 calls and 2 faults.

### The failure of `full-machine`

The scenario wants `torpor ready` to pass after the deletions, and it did not pass once in 90 s. That was its only violation.

| time | what the record has |
|---|---|
| 8 to 28 s | The disk is full, and requests are refused. Then the spare actors are deleted. |
| 28 to 70 s | The cluster serves again, and about 90 durable requests are answered. But some saves fail in every ten seconds of it. |
| 70 to 121 s | The store is full again. At most one durable request is answered, and about 600 requests are refused. In the end 17 actors cannot be saved. |
| 121 s | The scenario gives the disk its size back, and the cluster recovers at once. |

This looks like [the wedge that we took for mended](full-store.md#a-store-full-of-replaced-pages), in which the load takes the freed room back, and then no save has room to free any.
[The documents](../docs/full-store.md) promise that saves go on "if those free enough room". **The record does not show whether they did,** since it has neither the disk's size nor the share of replaced pages.
When the servers stopped, ten seconds after the disk had grown, their volumes held 935 MiB of packs and 644 MiB of garbage. We cannot tell how much of that garbage was there while the store was full.

We have no evidence that the rule is wrong, so we count this against the system. **We did not run the scenario again, and changed neither it nor the system, so it stands as failed.**
We have since [found the cause](full-store.md#the-wedge-came-back), but have not cured it.

## A fifteenth check, after the fix to timers' calls

The whole of `check.sh` ran once on 9ceaf0f, with its own seed, in 638 s. **It passed 51 of the 52 parts, and failed `judge-gentle`.** No record broke one of the five promises.
`full-machine` passed this time, and nothing had been changed for it. The one-line fix of 8246ce6 came after this run.

Rule S4 says that a move ends no command. One of 65 commands through E2B's SDK broke it, in a run with 308 moves and pauses under commands. The command was being fed through stdin, and there was no rollback.
The client got "the call ran, but its answer was lost when the sandbox slept or moved: do not repeat it blindly". No byte was repeated, and no command ran twice.

**This stands as failed, and its cause is not known.** The first suspect is 9a2bc9f, since which a pause or a move ends a stream at once if it can be resumed.
The check before this one had that commit too, and passed the rule.

## Not covered

- A jump of the wall clock and a loss of power need real machines: see [baseline](baseline.md#faults-on-separate-machines). A time namespace shifts only the
  monotonic clocks, and only from a process's start.
- The collector waits 30 s before it deletes, so it does little in the shortest scenarios. Use `--for`.
- `torpor verify` has one guest program, with no `--warm` template and no WebSocket. Only the probe puts those under faults, and `make test` does not run it.
