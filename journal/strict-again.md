# Checks and promises that had been weakened

2027-01-06. Status: a record.

The audit of ecc1796 listed 15 failures that nobody had explained, 14 documents that were weakened after a failure, 23 changes to checks, and what `make test` leaves out.
This entry gives the state of each. A demand that a right system can miss by chance went into `torpor verify`, `make test-strict` and `check.sh`, and not into `make test`.
Some checks are still weaker than they were, and most of the failures are still unexplained.

    sudo test/verify/check.sh
    sudo make test-race-cluster

## Checks that were changed after they failed

| commit | the check | its state |
|---|---|---|
| b60efad, 950c1fd | `check.sh` left out the mode `tight`. | **It was strict again already.** `check.sh` has run `tight` since [D2](bugs/D2.md). |
| f2f8d1e, 9ea76cc | `ladder` arranges a damaged image if the load meets none. | **Strict again in `torpor verify`,** which then fails as too weak. `make test` allows it. The wake from the compressed rung still has [a load of its own](bugs/KNO-12.md) in both. |
| f46a271, 2767601 | `crash-in-move` arranges two of its three crashes. | **Strict again in `torpor verify`,** which then fails as too weak. `make test` allows it. A busy node may pass hints over, so such a failure need not be a bug. |
| ac77649 | The ladder has six hinting clients, and had three. | It was as strict, and is unchanged. |
| 735d9e9 | Rule H2 believed a node's header, and the pause of an overdue actor could go untried. | **Strict again, but for one thing.** The registry must show the save, through another router. The actor then grows until it is refused, and the run fails if it never is. A 200 after a true save is still allowed, since the old rule was wrong. |
| 950c1fd, b60efad | Rule P5 excuses a late 504, and a durable request's timeout on a full store. | It was sound, and is unchanged. Only H4 bounds the wait for a save. |
| 399492c | A late delivery that `Server-Timing` hides was caught only after 11 s, and far from any fault. | **`torpor verify` now catches it after 1 s,** by the guest's clock: see [below](#a-late-delivery). `make test` keeps the old allowance. |
| 84aed2a | A guest's clock can excuse a delivery that `Server-Timing` shows as late. | It was sound, and is unchanged. |
| 087d890, 74baa96 | Rule T3 allows one more call for each setting that a rollback undid. | It is unchanged. The times of a repeating timer's extra calls are still not checked. |
| 7066df8, d98f18f | Rules W5 and W8. | They are unchanged. In `waiting-harsh` each further fault still excuses one repeat of a call, since a fault can break a call with no rollback. |
| 03c2f59 | A timer's call crashed its guest only in its first 20 s. | **The first load is back.** A timer whose call crashes eight times in a row can outlast the audit's 150 s, and fail rule T1. |
| ead3d77, 14d5670 | The slow stream has 7 ticks, and E2B's drain cuts its stream after 1 s. | Their rules were as strict, and they are unchanged. |
| e407565, 043ed99, cbf82c4 | The load lasts 20 s. | It was as strict, and is unchanged. |
| 82d580e, bf44ea7 | `TestVacuumsRaceWrites` excuses a slow disk. | **Strict again in `make test-strict`,** which gives it two minutes by the wall clock. |
| 20178f5 | A cluster in a cgroup weighs 100 threads, and weighed 1. | **Strict again in `make test-strict`.** The tests beside it make the processor and the disk slow. Nothing makes sure of that. |
| 874c7a1 | The test of refusals keeps its RAM with a stream. | It was as strict, and is unchanged. |
| 69fee5c | No test had the SDK's call run out of time in a node's queue. | **`make test-strict` has such a case,** `calls-in-a-queue`, with the same wait and assertions. Its calls wait behind a slow request, since no guest can keep a worker any more. |
| 9145e3a, aab6d1a | An open stream has no unsaved age. | It follows the contract, and is unchanged. The alert on unsaved work still does not see a long stream. |
| db32542 | The dashboard's test loads its page again. | It was as strict, and [KNO-11](bugs/KNO-11.md) made it work. |
| e29ccaf and five more | They follow a change of behaviour, or close a race in a test. | They were as strict, and are unchanged. |
| e666d9a | The shared clusters have a lease of a minute. | **Strict again in `make test-strict`,** where they have the default lease. They never had periodic checkpoints. |
| 9dbca1e, 19145cc | The clocks of the machine with cgroup v2 run 10 and 20 times slower. | **It is still weaker.** That machine is emulated, and cannot keep real deadlines. Promise 5 is untried on cgroup v2. |
| 9f4455a | `TestNamesAreBounded` tries 16 MiB in place of the product's bound. | **Strict again in `make test-strict`.** |

### A late delivery

The guest dates each request by its own clock. `torpor verify` convicts if that is over 1 s after the wait, beyond the allowance for the two clocks, which is 250 ms on one machine.
A fault of the guest's own node, or of a store server, can stop a guest that has its request. Only such a fault gives more time, and only if it had begun by the deadline.
So a delivery that is late after a failover, or after an outage of the registry, is caught. After the fault `clock` the guests' clocks prove nothing, and only `Server-Timing` is left.
A guest that got its request in time, and then no processor for over a second, is convicted too. That is why `make test` does without this rule.

### Two failures of `check.sh`

[The second check of the promises](promises-check.md#all-of-checksh-with-seed-80303-on-9517097) failed both of these.

**Rule P5 of `judge-cluster` took a body that was rightly broken off for a dropped call.** The new rule allows that only for a guest's response that had begun with 200,
while a fault that can roll actors back had struck the node that the response names. A timeout in the body still fails. Five new spoilers each take one of those conditions away.

**Rule K1 of `judge-gentle` had too few cases, because the load was measured in time.** A case is a write that was answered before a fork, and the writers get 0.3 to 1.5 s for each fork.
We saw it again at a load of 500, with 206 cases. The median write took 1.1 s, so the median fork had 4 cases, and the run made only 38 forks in 441 s. Writes have also become [half as slow again](cost-of-fixes.md) with the fixes.
Now every other fork of `gentle` also waits for 40 writes. The floor of 500 is the same.

## Documents that were weakened after a failure

| commit | the promise that was cut | its state |
|---|---|---|
| b60efad | Saves go on within two minutes of deletions that free room for the largest unsaved actor. | **It is back** in full-store.md, since [D2](bugs/D2.md). One exception is open, and is listed as a bug: [NEW-126](bugs/NEW-126.md). |
| ce15319 | The same promise, without room for future requests in the sum. | **It is back.** The sum is gone. |
| 6f445d5 | A full store recovers by itself. | **It is back,** since [STO-2](bugs/STO-2.md). A store that is nine tenths used still refuses some requests: [NEW-61](bugs/NEW-61.md). |
| f810b29 | No node answers from an older checkpoint. | **It is back** in registry.md, since [CHK-3](bugs/CHK-3.md). [NEW-119](bugs/NEW-119.md) is what was left. |
| 0cc7c96 | A rebuild forgets no request id. | **It is back** for every request whose delivery has shown, since [REG-10](bugs/REG-10.md). A request that had only reached its guest, and left no trace, can be delivered again. |
| 978357e | A guest cannot read a secret. | **It is back** in secrets.md, since [SEC-3](bugs/SEC-3.md). A host that encodes the secret cannot be stopped. |
| 492dc59, 1ebca2c, cfce8e1 | `--node-memory` bounds all that a node holds for actors. | **It is not back.** Most of the ways past the bound now have a bound of their own, but architecture.md lists eleven, and SECURITY.md still says that hostile guests can pass it. |
| eccc04f | A guest that runs out of memory has crashed only if it lost pid 1. | **It is back,** since [SBX-6](bugs/SBX-6.md). sandbox.md still said that a sleeping actor's new limit is not checked. [SBX-8](bugs/SBX-8.md) had fixed that, and the sentence is now gone. [NEW-157](bugs/NEW-157.md) is what was left. |
| 6f822ac | A sleep cuts no call short. | **It is back** in sandbox.md, since [G4](bugs/G4.md) and [NEW-153](bugs/NEW-153.md). [NEW-222](bugs/NEW-222.md) is what was left. |
| 9696581 | A hold moves with its actor. | **It is back** in waiting.md, since [KNO-8](bugs/KNO-8.md). |
| 44b6191 | A crash undoes at most about 10 s of a turn. | **It is back,** since [CHK-8](bugs/CHK-8.md). |
| d64a2b8 | One router's requests keep their order. | **It is not back.** api.md still asks for 100 ms between requests on different connections. `torpor verify` allowed 1 s, and now holds a router to the 100 ms. |
| ede89fd | A router keeps its limit on idle connections. | **It is not back.** No fix has touched it, and the limit can still be passed for a moment. |
| 7aaf140, aef5141 | An orderly stop loses no timer. | **It is back in part,** since [KNO-9](bugs/KNO-9.md). api.md has the warning again for what was left: [NEW-132](bugs/NEW-132.md). |

## Failures that nobody had explained

These verdicts come from reading the records beside the bugs. We did not try to bring the failures about again.

| id | what was seen | does a later bug explain it? |
|---|---|---|
| U1 | A move ended an E2B command with "its answer was lost". | **Yes:** [CLI-4](bugs/CLI-4.md), as [NEW-162](bugs/NEW-162.md) shows. |
| U2 | A download broke off after 8 MB. | **Yes:** see [NEW-162](bugs/NEW-162.md). |
| U3 | Two first boots held both workers for 61 s. | **No.** [STO-5](bugs/STO-5.md) and [STO-7](bugs/STO-7.md) are waits for a stuck disk, which fits the guess at the time. No record shows what those boots waited for. |
| U4 | A pause did not end in 40 s, on swamped cores. | **No.** [REQ-10](bugs/REQ-10.md) explains why a pause whose save is stuck got no answer, but not why this save was stuck. |
| U5 | A node took three hints, and finished none for 30, 10 and 20 s. | **No.** No later bug is about the filling of hinted guests. `torpor verify crash-in-move` fails again if hints stall. |
| U6 | Two requests to Node.js failed, and it died of SIGSEGV three times. | **No.** [SBX-1](bugs/SBX-1.md) gives SIGSEGV too, but needs a large process that forks after a wake. The trampolines are still the likelier cause. |
| U7 | `unconfirmed` came 1.24 s and 1.07 s after its wait. | **No.** [NEW-145](bugs/NEW-145.md) needs thousands of waiting requests, and those runs had a few dozen. Both were on two swamped cores. |
| U8 | A request overtook one that was 1.6 s older. | **No.** [REQ-17](bugs/REQ-17.md), [NEW-142](bugs/NEW-142.md) and [NEW-143](bugs/NEW-143.md) need a large body, `Expect` or a pipeline, and those clients send none. The listener came later, and is still the likely cure. |
| U9 | `torpor store check` could not connect for 15 s. | **Probably:** [NEW-114](bugs/NEW-114.md) gives the same failure with a slow member. |
| U10 | Turns stalled, a create took 9.2 s, and a `kill` got no answer, on a swamped machine. | **No.** [REQ-7](bugs/REQ-7.md) and [RUN-1](bugs/RUN-1.md) keep guests from a worker, but nothing ties them to those runs. |
| U11 | `thrash` fell to 22% of its goodput, on a saturated disk. | **In part, perhaps.** [STO-5](bugs/STO-5.md) confirms that reads waited for the cache's disk with no limit. Its fix acts only after 10 s. |
| U12 | A retirement did not end in two minutes. | **No.** [STO-4](bugs/STO-4.md) needs two servers gone or a failed disk. In that run two packs had not moved. |
| U13 | A sandbox stayed awake, and another got no wake timer. | **Probably:** see [NEW-162](bugs/NEW-162.md). |
| U14 | Two of CPython's suites ran out of memory awake, and passed with sleeps. | **Probably:** [SBX-1](bugs/SBX-1.md). After a wake, a forked child copied 4 KiB at each write, and otherwise 2 MiB. So 100 children needed less. If so, both suites now run out of memory with sleeps too, and [`make suites` has since shown that](suites.md#the-whole-run-on-patches-up-to-0202). |
| U15 | A router refused a connection 12 ms after its restart had ended. | **No,** and none is needed. The two machines' clocks were 5 to 26 ms behind the recorder's. |

## What `make test` does not run

| what | its state |
|---|---|
| The probe, and the checks of features, recovery and waiting | They are still only in `check.sh`. |
| The modes `tight` and `outside` | `check.sh` runs `tight`. `outside` needs real machines, and has not run since the audit. |
| The scenarios at their own size, with `--hurry`, or with `--direct-reads=false` | `check.sh` has their own size. Its `harsh`, `gentle` and `cluster` use `--hurry`. Only the probe's part `store` has `--direct-reads=false`. |
| `make test-planted` | It is still outside `make test`, and was not run for this entry. |
| `make suites`, `make test-cgroup2`, `make fleet`, `make demo` and `make fuzz` | They are still outside `make test`, and were not run for this entry. |
| The verdict of `make vulncheck` | It is still only printed. |
| The race detector on a real node | **`make test-race-cluster` is new:** see [the runs](#the-runs). It covers `bin/torpor`, and not gVisor, SeaweedFS or the guest agent. |
| The long forms of tests | They are still run only by hand. |
| gVisor's and etcd's own tests | They are still not run. `make test-race-cluster` and the system tests use the patched etcd. |
| Nine silent skips, and a tenth in `client/agent` | **They are loud.** `make test` and `make test-unit` end with a line for each, and a house rule refuses any other way to skip. A bare `go test` still needs `-v`. |
| A real S3 service, cgroup v2 on real hardware, swap, old kernels, and the rest of what was never tried | They are still untried. |
| Several greedy guests at once, under a hard limit | `test/hard_limit_test.go` and `test/reclaim_deadlock_test.go` now have them. |

## The runs

Every run is here, and none was repeated to get a pass. Other tests swamped the machine throughout, and the first three runs shared 12 of its 32 cores with four other clusters.
**Neither `check.sh` nor `make test-strict` has run whole since these changes.**

| run | load | result |
|---|---|---|
| `gentle`, before the change for K1 | 500 | It **failed** four rules. K1 had 206 cases. Two commands used up the SDK's 150 s while they were fed line by line (S4), and two streams had not begun after 11 s, beside restarts of members (D2). One stream was cut 8 s after it began, 30 s after its node's SIGTERM (D2). deploy.md allows that cut, so rule D2 asks too much there. It is unchanged. |
| `torpor verify ladder crash-in-move --seed 900` | 550 | Both **failed** before their first fault. `ladder` answered 56 requests in four minutes, and `crash-in-move` could not make its template. We take the clusters to have been starved. So the demand for faults under load has not been seen to pass. |
| `make test-race-cluster`, the part `waiting-crash` | 400 | **No race** in 1,176 operations and 2 faults. It **failed** the new rule for late deliveries at least eight times, with guests that read their requests up to 27 s late. `Server-Timing` showed seven of those as in time. The record cannot tell a late delivery from a starved guest. |
| `make test-race-cluster`, the part `harsh` | 300 | **No race** in 16,155 calls and 7 of its 11 faults. It then **failed**, since a member that had been cut off for 13 s was not ready 150 s later. Its reads timed out, as they do while a member is still applying its log. We suspect the race detector's slowness, and have not shown that. |
| `torpor verify kill --seed 900` | 250 | It passed with the new rules, in 1,227 operations and 6 faults. We then moved one request's sending back, to make its delivery 1.5 s late while another node was dead. The new rule convicted it, and the old one did not. |
| `full`, recorded and judged | 200 | P5 and H2 held, and the judge noticed all 49 spoilers, once a slip in the new P5 was mended. No actor took a request on the full store, so the new growth was not tried. It **failed** H1 three times, and B3 and C1 once each. All five lie just after a gap of 36 s in the whole record, in which the guests' clocks moved by 2 s. So the machine stood still, or its clock jumped. |
| `TestNamesAreBounded`, `TestVacuumsRaceWrites` and `calls-in-a-queue`, in their strict forms | 200 to 300 | They passed. The strict forms in `./test` were not run. |
| `gentle`, after the change for K1 | 200 | No rule was broken, and K1 had 1,770 cases. The machine was less busy than in the first run, with a median write of 0.2 s. The spoilers were not tried. |

The other four parts of `make test-race-cluster` were not run. A small program with a race showed that its script reports one.

## Review

A second reader, who wrote none of these changes, compared each with its parent and with ecc1796. No cluster was started, so no verdict here rests on a new run of one.

| the change | is it as strict as before, and as at ecc1796? |
|---|---|
| A late delivery, by the guest's clock | **Yes, and stricter.** It only adds a way to convict. The checker's lawful and planted stories pass. It can convict a right system whose guest is starved, as the run of `waiting-crash` may have done. |
| The order of requests 100 ms apart | **Yes, and stricter.** |
| An arranged fault fails `torpor verify` | **Yes, and stricter.** The faults themselves are the same. No run has yet met this demand. |
| Rule P5 of the check of recovery | **It allows one thing more, and rightly:** api.md says that a response which fails after it has begun is broken off. **It also allowed too much, and is mended.** A durable request whose answer was broken off could be lost unseen, though api.md says that its work up to the header is kept. That fails again, and has a spoiler. |
| Rule H2, and `H2 tried` | **The rules are stricter, but the floor had become weaker, and is mended.** H2 can now apply four times to one outage, so its floor of 2 no longer asked for both outages. `H2 tried` now has that floor. The growth after a save, and the reading of the registry, have still not run on a cluster. |
| A timer's call crashes its guest at any age | **Yes, and stricter.** The line is what it was before 03c2f59. |
| Every other fork of `gentle` waits for 40 writes | **Yes.** No rule or floor has changed, and `harsh` has its old load. It does change the load: a slow machine makes fewer forks, with more writes each. The floors of K2 and K5 still bound how few. |
| The five forms in `make test-strict` | **Yes.** Each adds to `make test`, whose forms have the same values as before. `check.sh` gives them 11 minutes in all, and nobody has seen whether that is enough. |
| `make test-race-cluster`, and the last part of `check.sh` | They only add checks. |
| The loud skips | **Yes.** The ten skips have the same conditions, and the house rule is new. |

We tried P5 and H2 on small records that we wrote by hand. A body that is rightly broken off passes. The six spoilers of a broken body fail, and the new one passed before the mend.

**The wrapper of `make test`** ran for real, with `mk/test.mk` unchanged, on a module of tiny packages. Only the builds, the lint and `vulncheck` were stubs.
It passed a pass and a run with skips, which it named last. It failed a failure, a panic and a build error, and between them those struck each of the five steps that run tests. Failures print as before, with one more line from `make`.
**It could fail a good run:** a skip became a failure if the report's temporary file had gone, or could not be written. The file is now made again, and an error is only logged. `TestASkipThatCannotBeReportedFailsNothing` fails without that.

**These changes give `make test` no other way to fail by chance.** Only the command sets `Strict`, and no test runs `torpor verify` as a command. Only `make test-strict` sets `STRICT_TESTS`.
`make test` runs nothing in `journal/verify`, and its new tests use no clock and no random number.
