# Tests that fail by chance

2027-01-04. Status: a record of an investigation. Its fixes are in use, and one stall is still unexplained.

The test suite passed for us and failed on another machine, and it has to pass at its first try on any machine.
We ran the tests over and over on small and overloaded machines, and looked for the cause of each failure.
Eight causes were bugs in Torpor, one of which lost a write, and nine were mistakes in tests. The entry also lists what still fails.

    taskset -c 0,1 make test

That runs the suite once on 2 cores. No script in the repository sets up the overloaded machines.

## The problem

The suite passed for us, and then failed on another machine: one test counted bytes that depended on timing. It must pass at its first try,
on 2 cores or on a swamped 32. So we read the tests for waits, counts, ports and random data, and ran them over and over on VMs of 2 and 8
cores, with up to 16 threads waiting for each core, some beside programs that kept the CPU and the disk busy (*hogs*).

Reading found suspects, and few of them ever failed. Running found the real ones, and most of those were bugs in Torpor.

## Bugs in Torpor

| test that failed | cause | cure |
|---|---|---|
| none: found while looking for the crash below | A guest can write to a page as soon as the pager has put it in. If the pager's thread then stalled until a save, the page still counted as absent, and **the write was lost**. A unit test shows it | A save waits for pages that are being installed |
| `TestNodeKeepsItsBounds`, 5 times in 7: 550 to 560 MiB of 512 | Two guests were let in where one fits. A slow one lost its claim to RAM after 2 s without growth, and a slow boot lost its worker after 5 s and came back with no check | The claim lasts 10 s, and a boot keeps its worker while it grows. The peak was then 435 to 453 MiB |
| `TestAFullDiskOnlyPausesTheMember`: etcd panicked | We ask for a snapshot when there is room, but etcd writes it at its next entry, and the disk had filled by then | The member catches that panic, stops purging its log, and restarts |
| `TestAwkwardGuestCrashesAfterLiveCheckpoints`, once | A dying sandbox took longer than the second that a node waits for it, so the next request was spent on it too | The node asks the sandbox whether it is exiting, and then waits |
| `TestVacuumGivesSpaceBack` | A delete gave up on servers that were silent for 0.3 s | A delete waits 3 s, as other calls do |
| `TestBenchReachesEachTier`, once: a wake missed the disk cache | Probably a node took over 400 ms to queue a request, and was rightly passed over | That time grows with the lease, and this test has a long one |
| `TestTemplateThatCannotServe`, once | The error quoted the guest's output before all of it was read | The output is read first |
| none, found by reading | A pause with `drop` gave the actor's node 2 s, and then answered as if it had dropped | The actor's node has until the deadline |

Late refusals and a broken order have [their own page](door.md).

## Tests that were wrong

| test | what was wrong | now |
|---|---|---|
| `TestTheCacheGivesWayToTheStore` | The file with which the test fills the disk (its ballast) was written slowly, and so also took the room that the cache gave up. Our first cure blamed something else, and did nothing | The ballast's size is settled first |
| `TestScrubberMendsRotAndDeletesOrphans` | It damaged a copy on a server that a put had skipped | It damages as many copies, on the servers that really have them |
| the shared clusters | The nodes' caches filled a VM of 8 GiB, and the kernel killed one, twice. It began when we gave one test a cluster of its own | The nodes have 1 to 4 GiB each. Since then only parts of the package have been run to the end on 2 cores |
| the shared clusters | One test took every worker, which sends others' actors to colder tiers. A stall of 5 s would end a lease | That test has its own cluster. The shared clusters have 8 workers and a lease of a minute |
| `TestFullDisk` | Its two disks of 1,500 MiB are in RAM, and a VM of 8 GiB once had only 65 MiB left | 800 MiB each, filled as before |
| `TestStories` | Its guest took a step for each connection, and so for one that `Dial` had given up as slow. It failed once so | It steps when it is sent a byte, and every step now follows such a connection |
| `TestOrder` | It slept, and hoped that a goroutine had sent its request | It writes to the socket itself |
| creating a test's actor | It had the default 10 s, and once a registry stalled for longer | It has 4 minutes, as other calls do |
| `storetest.Eventually` | Its polling took the CPU time from the repair that it waited for | It rests between polls. Its limit is the same |

## What still fails

**The Node guest of `TestBenchReachesEachTier` died of SIGSEGV twice in about 30 runs.** We blamed the lost write above, but the second
crash came after that cure. Both crashes came after the benchmark's tier `memory`, and both before the change to the trampolines that
[heaps](heaps.md) describes, which may be the cure. 60 runs of a similar workload on one node did not bring it back: 33 with the
userfaultfd, and 27 without. Later the test's own command crashed once in 187 runs without that change, in a trampoline, and never in 194
with it.

On 2 cores with 6 CPU hogs and a disk hog, the race tests of `repair` and `member` miss their limits: leases lapse, and one request took
42 s. Those tests check deadlines, so we left the limits alone. `TestReplaceEveryServerUnderLoad` takes 20 s of its 120 on 32 busy cores,
and twice ran out of time on 8 cores with a load of 50 or more.

**Promise 5 was broken once more.** Of the fault scenarios, 295 of 295 passed on 8 cores, and 48 of 49 on 2. In `wiped-disk`, at a load near
30 on 2 cores, `unconfirmed` came 1.24 s after a wait, while the store was being repaired. That run already had
[the fixes to the listener](door.md). We deleted its history by mistake, so the cause is not established. Eleven servers shared those cores;
giving the nodes a higher priority than the others is the next thing to try. (Torpor's servers now go ahead of guests and other programs:
see [starvation](starvation.md).)

## The stall of two first boots

[verify](verify.md) once saw two boots hold both workers for 61 s during heavy disk I/O. With a disk capped at 100 MiB/s and six writers, we
got stalls of 90 s: both workers waited for the registry, whose syncs took 35 s each. A node that runs alone shares its disk with its
registry, and nothing may be delivered before it is recorded. With the registry in RAM there was no stall, also if the guests wrote files.

**That is not quite the stall that was seen.** In that stall the two boots were frozen afterwards, and not served. So they more likely
waited for a read, and the freeze waited for them. It remains unexplained. A node now logs a guest that takes over 20 s to stop.

## A fenced answer that was not counted

`double-activation` failed once on a fresh, busy machine with "node-1 counted no fenced answer", and no broken promise. We guessed that the
fault had come too late, after the guest's 3 s of work. But the node's log showed a race after the thaw. By then the answer's router has
long given up, and a node reads an answer whose client has gone for only 1 s. That second also cut short the wait for the registry, so the
answer was dropped before the node knew that it had lost the actor, and was not counted. The registry took 0.11 s on two swamped cores.

We do not have that run's logs. But with the registry's members stopped for 1.5 s at the thaw, the scenario failed with just that message.
The node now finds out whether it is fenced in any case, and the same experiment passes. The scenario is unchanged, and
`TestAFencedAnswerIsCountedThoughItsClientHasGone` makes the race happen every time. A fault that really came too late would fail the test
with a second message too: "no call was at work when the node stopped".

## A resume that the router undid

On 2027-01-05 `double-activation` failed with "node-1 did not take the canary back", at commit 8fdee82, on a machine with a load of 300 to
570. After the thaw, the scenario resumes its canary on the thawed node, calls it, and expects that node to answer. The history shows this:

| seconds | what happened at node-1's router |
|---|---|
| 28.49 | The node thaws. Four calls from before the freeze end with "it did not answer": two name node-2, one node-4, and one node-1 itself |
| 29.90 | `resume?node=node-1` answers 200. Two other actors want node-1's two workers at about that time |
| 30.12 | The call is sent |
| 31.18 | node-3 answers it, from checkpoint 3, which only the resume's stay on node-1 can have made. The call was held for just 0.52 s |

A router treats a node that did not answer as *suspect* for 2 s, and meanwhile wakes actors on other nodes. So until 30.49 this router had
only node-3 to choose. The canary had lost its worker, and had been saved and released, so the call went straight there. We have no trace of
that choice: it follows from the errors above, and from the time for which the call was held.

**The system was at fault.** [The API](../docs/api.md) says that the request after a resume waits up to 5 s for a worker on that node, and
the router did not even ask the node, which had just answered it. The failure needs the canary to be released between the resume and the
call, and both to come within 2 s of the thaw. That is why it is rare.

A router now stops suspecting a node that answers a resume. `TestTheRequestAfterAResumeGoesToANodeThatWasSuspect` failed 5 times in 5
before that change, and passed 20 times in 20 after it. The scenario is unchanged. We ran it once with the fix, and it passed.

    go test -run TestTheRequestAfterAResume ./internal/router

We did not let every answer end a suspicion, because that would change how load spreads among overloaded nodes, and we have not measured
it. A request still goes elsewhere if its node fails to answer after the resume, or if it comes through another router that suspects the
node. The first could still fail this scenario, on a machine so slow that a node takes over 400 ms to queue a request.

## A crash that the load did not bring about

`crash-in-move` failed at a load of 300 to 570 with "crash-at-prefetch node-1: it still runs". No promise was broken. **The test was wrong.**
The node was to die at its third start of a guest for a hint, within 90 s, and the test left it to random clients to cause those starts.

A hint starts a guest only if no node holds the actor, and the node that gets the hint has no instance of it. The history shows how rare that was:

- The node was healthy. It gave 109 answers in those 90 s, and logged no failed prefetch.
- The hint clients wait for their pauses, and many pauses took seconds. So only 43 pauses with `drop=true` succeeded in the whole cluster.
- Only 6 of them were for an actor that had last answered on node-1. At 5 of the 6, other requests to that actor were already waiting,
  and a request ends a hint. After the sixth, the next request was sent in 0.5 s.

The history has no hints, and the node's metrics were not kept. So we cannot say how many hints came for other actors,
or whether some were held back for RAM or for a slow link, as [documented](../docs/architecture.md#moving-up).
On two busy cores the same happened at the step `lower`, so all three crashes were a matter of chance.

**The replacement has had a [second reader](#the-second-readers-verdict-on-crash-in-move), who found one gap.** It is
[`move.go`](../internal/lab/verify/faults/move.go). Each fault begins as before,
with the same load, seed and 90 s. If the node outlives that, the moves are arranged, and the node must die within 90 s more:

- The usual load is suspended, since no hint is acted on while a wake waits for RAM.
- Four clients call the canary on that node without a break, so the node dies with unsaved work and with requests in progress.
- One of the load's actors is woken there, parked, closed and hinted, again and again. The final audit covers that actor.

Two things differ from the first form. In an arranged crash, the node's load is one busy guest and not a crowd. And the scenario no longer
fails if the load alone causes too few moves on one node. `ladder` still demands that the load alone causes a start for a hint, and a wake from each rung.

Our first form always moved the same actor, and failed twice. After `drop=true`, a hint goes to a node beside the actor's packs, and one node in four
has none of them. The test now tries the next actor if the node has not taken the hint.

Every run is below. All had seed 1, on a machine that other work kept busy. A forced run goes straight to the arranged moves.

| the test's form | cores | result |
|---|---|---|
| always the same actor, forced | 2 | passed |
| always the same actor, forced | 3 | **failed** at `prefetch` |
| always the same actor | 2 | **failed** at `prefetch`. `lower` had to be arranged too, and that worked |
| final form, forced | 3 | passed twice; a third run passed |
| final form | 2 | passed; `prefetch` had to be arranged |

**The crashes are much likelier now, but not certain.** A round of moves usually takes 1 to 2 s. Yet one arranged crash took about 40 s,
and another took 70 s of its 90. In the second, the node took three hints and had not finished their fills for 30, 10 and 20 s.
We have not established why. A node remembers a slow link for up to a minute and holds hints back meanwhile, which is the first thing to check.
No run of the final form has yet had to try a second actor.

### The second reader's verdict on crash-in-move

I wrote none of this code. I read the change and the code around it, and ran no scenario. I did not see the failed run's history,
so the counts above are the author's.

**The old test was wrong.** It demanded that random clients cause two to four starts for a hint on one node in 90 s.
Nothing promises that: [the API](../docs/api.md) says that a busy node may pass a hint over.

**The new test is as strict about crashes, but it is not as strict in every way.** The first 90 s, the seed, the crash points and the
checker are unchanged. The node must still die, the canary must still be served, and the load resumes as soon as the node is dead,
so recovery is still under load. These things differ:

- **A node that finishes fills when it is quiet, but never under load, used to fail and now passes.** This is the gap.
  `ladder` covers the other two steps, since it demands a start for a hint and a wake from each rung. It demands no finished fill.
  No run above that began with the load is reported to have needed arranged moves at `fill`.
  To close the gap, either go back to `crashAt("fill")`, or have `everyRungWoke` demand `torpor_move_seconds_count{to="frozen"}`
  from the load alone. **Neither has been done.**
- `ladder` asks for one start in the whole cluster, and this scenario asked for several on one node. That demand was the wrong part.
- An arranged crash strikes one busy guest, so it is less likely to find a bug that needs many actors in the middle of saves or moves.
  I accept that, because it happens only where the old test would have caused no crash at all. Only the log says that a crash was arranged.

**The node's memory of a slow link does hold hints back, and it has a bug.** `admitFills` skips an actor that is closed or frozen while
`Queue.Delay` is over 500 ms. One read of the class `Prefetch` is enough to raise it, even if a starved processor made that read slow.

- The figure is cleared by two later turns of the 5 s period, and only a finished `Prefetch` read on the link turns the period. Fills are
  `Background` reads, and reads from this machine's disk do not use the link. So a quiet node holds hints back for up to 60 s,
  and a hint lasts only 30 s.
- **A forgotten figure comes back.** `Queue.Done` copies `slowest[0]` to `slowest[1]` however old it is, and renews `periodStart`.
  So one quick read, an hour after a slow one, makes the link slow again for up to another minute.
  It should clear both figures once `forgetAfter` has passed. **This has not been fixed.**

This fits the waits of 30, 10 and 20 s, but no run recorded the delay, so it is not proven. The arranged moves have 90 s,
so they can outlast one such minute and hide it. They could also fail because of two, and that would be the system's fault.

It could have contributed to the original failure, but that failure does not need it. The history shows at most one likely chance
where three were needed. And under steady reads from the store the figure is about 10 s old at most, so the link would really have been slow.

No promise is broken, since a hint may be passed over. But [the architecture](../docs/architecture.md#bounds) says that the link is slow
*while* a working set takes over 500 ms, and does not mention the minute. The figure that comes back contradicts both that sentence
and the comment on `forgetAfter`.

We then made both changes that this reader asked for. The crash after a fill is again left to the load alone, as it was before.
A slow read is now forgotten for good after a minute of disuse (`TestAQuickReadDoesNotBringBackAForgottenDelay`).
One slow read can still hold hints back for up to that minute, if the node reads nothing else ahead meanwhile.

## Failures that were left open

These were seen at commit 2767601 and just before it, on a machine whose load was 250 or more on 32 cores. We changed none of these tests then.
[The next section](#what-became-of-those-failures) says what became of them.

- **`TestACrowdGoesDownTheLadderWithinTheBounds` saw 1,054 MiB, with a bound of 1,024.** That is the second time: [ladder](ladder.md) has the first, after which we left more slack.
  So that slack is not always enough. The disk was slow at the time. We later found that [saves were the cause](memory-bound.md#saves-passed-the-bound), and fixed that.
- **`TestARebuildFindsStoreServersThatHaveMoved` could not restart its cluster,** because another test's cluster had taken a registry member's port.
  A cluster claims its ports only while `torpor up` runs, and that test stops it for a moment. The rig should keep those claims across the stop.
- **`TestVacuumsRaceWrites` did not reach its 100 vacuums in two minutes.** At a load of 300 it took 11 s. We do not know whether the disk was slow, or a vacuum had stalled.
- **The scenario `kill` recovered in 6.521 s, and its target is 6.5 s.** The load was about 420. The run before it took 4.87 s.

One more run, at commit b69d97f with nothing else on the machine, passed all of those, and failed two others.

- **A download through E2B's SDK was broken off after 8 MB,** in "runs each call once, and finishes a download, across moves". The client got an error, and no wrong data.
  One lead, from reading only: `agentCall.download` gives up if a resumed attempt is broken off before its first byte, which two moves in a row could cause.
- **`torpor secret change` began although a store server's port was taken,** and so left a cluster that would not start until the command was run again.
  We infer that it took the other program on that port for the server. It now checks that each port is free before it starts the server.

## What became of those failures

2027-01-05. This section has all of them but the ladder's bound on memory.

### The lost port: fixed

The rig now reserves a cluster's ports, or its subnet, from its first start until the package's tests end (`localcluster.Reserve`).
No other cluster picks a reserved port, but the cluster that remembers it may claim it again. So the reservation needs no handing over, and it also outlasts a killed `torpor up`.
`TestAStoppedClusterKeepsItsReservedPorts` failed ten times of ten without the check. A program that is not Torpor can still take such a port.

### The vacuums: no stall was found, and the test's limit was replaced

We ran the test's load, and had `strace` delay each of the server's syncs.

| the server's disk and processors | vacuums | time | longest wait for a vacuum |
|---|---|---|---|
| as they were, at a load of about 50 | 100 | 2.0 s | 0.1 s |
| one core for the server and the test | 100 | 8.7 s | 0.2 s |
| 20 ms more for each sync | 100 | 61 s | 1.0 s |
| 150 ms more for each sync | 43 | 131 s | 4.1 s |

The pace was steady in each run. There are 31 syncs for each vacuum, with those of the puts that it waits for, and about twenty of them come one after another.
So the old limit asserted that a sync takes under about 60 ms, which nothing promises. The disk was known to be slow in the run that failed, but we have no record of that run's vacuums.

We had two wrong guesses. One was that the volume outgrows its vacuums, but it stayed under 3 MB. The other was that SeaweedFS's master waits up to 30 s for "pending" bytes before a vacuum,
but only its own assigning of file ids makes those, and we do not use that. From its source, each step of a vacuum also has a timeout, so none can hold the master's lock for ever.

The test has the same load, and still wants 100 vacuums. It now fails if no vacuum comes for two minutes. It also still fails after two minutes in all, if there have been over 10,000 puts, which shows that the disk is not to blame.
**It is less strict in one case:** several stalls that are each under two minutes, and that hold up the puts too, now pass.

#### The second reader's verdict on the vacuums

Someone who wrote neither test read the change. **The old limit was wrong,** since it failed a sound server on a disk whose syncs take over about 60 ms.
**Its replacement was not as strict.** It took slow puts as proof of a slow disk, but a server that stalls holds up the puts too.

The test now has the first limit of two minutes again, on a clock that only the disk can slow. That clock syncs a file of its own every 30 ms, outside the server,
and leaves out the time by which a sync exceeds 30 ms. On a quicker disk it keeps real time. The test's load is otherwise the same.

| planted fault, one run each | with the count of puts | with the disk's clock |
|---|---|---|
| The server is frozen for 2 s at a time, for 135 s | passes in 142 s, which is wrong | fails in 125 s, after 20 vacuums |
| `strace` adds 70 ms to every sync | not run | passes in 144 s |

A server that itself made the whole disk slow would still be excused. The second reader wrote this clock, so it needs another reader in turn.

### The scenario `kill`: the system is quicker

Some 5 s of the 6.5 were the wait for the dead node's lease. A killed node now loses its lease at once: see [lifelines](lifelines.md).
That figure is printed and not asserted, so it was a missed target, and could not by itself fail `make test`.

### The download: a bug is fixed, but it is not proven to be the cause

The lead was nearly right. The router holds back the first 256 KiB of an answer, and asks again if the answer is cut within those. Each such cut uses two of its four attempts,
one to learn that the answer is gone and one to ask afresh. So two early cuts in a row ended a download. `TestADownloadOutlastsMovesThatComeCloseTogether` shows that with no timing in it.
A download now goes on until it has got no further for the call's wait.

**We could not make the real test fail.** Before the fix it passed 108 runs, 48 of them on two cores, and 36 more with twelve moves or sixty pauses. After it, we logged every attempt of 43 downloads.
They were cut 76 times, mostly after 4 to 12 MB, which fits the 8 MB of the failure. But no cut came within the first 256 KiB of an attempt, so two in a row must be very rare.
Another cause is therefore possible. The router used to break an answer off without a word, and it now logs "broke off an answer" with the reason.

## A second reading of the tests that changed with waiting actors

2027-01-05. Someone who wrote none of these changes read each old test beside its new form.

### e29ccaf and 874c7a1: a guest that sleeps no longer holds a worker

**The old tests were wrong,** because the promise changed. They took it that a hold or an open request keeps a worker, and now only computing does.

| change | is the new form as strict? |
|---|---|
| The checker, its client, `TestStreamsDoNotBlockRequests` and the agent's test accept `waiting` where they wanted `running`. | Yes. `asleep` still fails under a hold, and `waiting` still fails after a pause. |
| Two tests of the node's bounds wait for `waiting`. | Yes. Their actor gets no request, so if it had been put to sleep it would never be waiting again. |
| Two tests of the router use a guest that cannot be stopped. | Yes. Their assertions are the same. |
| `TestNodesAndMetrics` and the dashboard's test make their guest compute. | Yes. Their assertions are the same. |
| `TestRefusalsAreInTimeOnASwampedProcessor` shuts requests out by RAM, and not by the worker. | Yes. It has the same 400 requests and the same second, and a request that gets in fails it. |
| `TestAHoldKeepsItsActorAwake` replaces `TestHoldKeepsItsWorker`. | Not by itself. It no longer shows that a timer fires with no request, since its own request would bring that about. `TestManyActorsWorkOnOneWorker` shows that, and the router's test has the refusal that it dropped. |
| `TestHeaders` makes its guest compute, and then wants `Torpor-Woke-From: running`. | Yes, **but it can now fail by chance.** On a shared cluster, another test's actor may take the worker just then. We have not seen that happen. 6f6d5dd has since moved the assertion to a cluster of its own, where it is the same and has no rival. |

### 1cae72a and 669aa1b: outbound calls

The first changes a function's arguments in one test, and a planted bug follows its line of code. Both are as strict.
The second replaces the table of how long a connection is in use. The old table was out of date, since the rules had changed. **The new one was not as strict:** it lost the rows for
the end of TLS and for a server that closes, and nothing else tested those. `TestTheEndOfAConnectionIsNoNewUseOfIt` brings them back.

### a95be7c: confirms in rounds

The planted bug `outbound-write-skips-the-confirm` only names the function that its line moved to. Its sound code, its broken code and its test are the same.
The fleet's bare nodes now collect garbage seldom. That changes no assertion, but it can only flatter the tail of a figure, so figures from before and after it must not be compared.
[The entry](confirms.md) says which runs are which. Such a run may also take 24 GiB.

### bf44ea7: the vacuums' clock

**The form with the count of puts was wrong,** since a stalled server excused itself. **The new one is stricter than that form, and as strict as the first wherever a sync takes under 30 ms.**
Its clock always advances by at least 30 ms for each sync, so the test still ends. It is weaker than the first form in two cases, which we accept.
With syncs of 30 to 60 ms, which the first form bore, it allows up to twice as long. And time in which the test's own thread waits for a processor during a sync is put down to the disk.

### 74baa96: rule T3

**The form before it was too weak, and the new one is stricter.** It only takes excuses away, and every request that it reads has the parameter that it needs.
It compares each undone setting with the timer's last call, and not with each call. So an early duplicate could still be excused by a later call, but only in place of the extra call that the setting may bring.

### 9a2bc9f, 69fee5c and 0273bb1: running E2B sandboxes

| change | was the old one wrong? | is the new one as strict? |
|---|---|---|
| The two tests of handles that sleep have moved from `sleep.test.mjs` to `running.test.mjs`. | Yes. They wanted a silent command to hold its worker, which is no longer promised. | Yes, for what is still promised. Their server must now have no timer in order to sleep, so **nothing shows any more that an idle `python3 -m http.server` sleeps. It does not:** it polls, and stays awake. |
| The test of quick pauses waits for any state but `asleep`. | Yes. Its guest is now mostly `waiting`. | Yes. |
| "No worker is free" drains every node, where it used to fill each worker with a guest in `sleep infinity`. | Yes. Those guests hold no worker now. | Its wait and its three assertions are the same. But a drained node takes no request, so it no longer tries the SDK on a request that runs out of time in a node's queue. The router's own tests have that case. |
| `idle_test.go` and `parking_test.go` are deleted. | They tested code that is gone. | There is nothing to compare. |

### ab1e2e2: the state after a reboot

**The old test was wrong.** A reboot boots the guest, so its actor may be `running` afterwards. **The new one is as strict** about what the test is for, which is that a reboot ends the hold.
The hold is for 10 minutes, and the actor must be asleep within 4.

### 3cd82e1: reading ahead of a walk

**The old test was wrong.** It dropped the cache while windows were still being read, and those are rightly counted. **The new one is as strict:** it has the same assertions, and stops reading ahead only after the one that needs it to go on.
It no longer drops the cache in the middle of a read, but the old test could not judge that case either.

### The processor weight of a cluster in a cgroup

**The old setup was wrong.** The cgroup is meant only to count. But it gave the whole cluster the weight of one thread, which undid the priority that a node gives itself.
So a test of memory also asserted that 36 s of work is done within four minutes on one thread's share of the machine. At a load of 500 on 32 cores, that share is about 15 s in four minutes.

**The new setup is as strict.** No bound, deadline, load or assertion has changed, and the test of a swamped processor has exactly its old weight.
We asked whether the starving was what had exposed [the saves that passed the bound](memory-bound.md#saves-passed-the-bound). It was not: that fault showed in two of six runs with no limits, and one processor alone hid it.

Something is lost all the same. The worst peak of that fault came with a slow processor and a slow disk together, and a busy machine used to try that by accident.
No test tries it on purpose. The run by hand with those limits, after the fix, kept the bound.

### 27f2696 and 2db3f3f: two tests that follow the code

`newOnePack` now makes its `Files` with the product's constructor, which has gained a budget for the page cache. Its budget of 1 GiB is far above any pack in those tests, so they try what they did.
The dashboard's test expects a fifth count, which is 0 wherever the old test looked, and has one more step. Neither old test was wrong for its code, and both new ones are as strict.

### 9145e3a: the age of an open stream

**The product is right, and the old test was wrong.** Promise 1 sets a time only for an acknowledged request, and a request is acknowledged when its response has ended.
The old test wanted an age for a stream that never ends. A WebSocket, and an answer whose length is known, still count from their start, which can only bring a save forward.

**The new test was not quite as strict.** It took the guest's line of output for the start of the stream, and the guest prints that before it responds.
So it could read an age of zero too early, and then take the stream's age for that of the next answer. It also no longer showed that a stream ever gets an age.
The test now waits for the stream's headers, and also ends a stream. We planted two bugs in the node: one gives an open stream an age, and one gives an ended stream none. The test failed for each.
The second reader made this change, so it needs another reader in turn.

### d98f18f and aab6d1a: the second reader's own changes

A third person read both. **Both are at least as strict as what they replace.**

- **W5** judges a silence with no resume exactly as before. It now also judges each part of a silence that has one.
- **W8** still fails every repeat that comes before the last answer with the turn's own count, which is all that the old rule failed. A later repeat now needs a rollback and a fault to explain it.
  In the mode `harsh`, each further fault excuses one more repeat, so "one for each rollback" is exact only in the other modes. We read these two rules, and did not run them.
- **`TestMetricsFollowAnActor`** keeps its old assertions. It now has the stream's headers before it reads the age, wants that age to be zero at once, and wants an ended stream to have one. It passed two runs of two.

### db32542: the dashboard's page is loaded again

**The old test was open to an outside cause, and the new one is as strict.** It loads the page again only after Chromium's `ERR_NETWORK_CHANGED`, and only at the start.
No assertion has changed, and the addresses and exceptions of a load that was given up are still checked. That this error caused the one failure is a guess: nothing recorded it.

### 5359007: a timer's call waits for the answer that set it

This changes the product and adds a test. It changes no existing test. We read it, did not run it, and found no fault.
The mark is set before the next request may be delivered, and goes when the header passes the gate or the exchange ends. Requests that are queued behind the timer's call wait with it.

## `ladder` saw no wake from the compressed rung

**This failure stands, and is not mended.** At c73f4d2, at a load of 620, `ladder` ended with `torpor_rung_wakes_total{rung="compressed"} was never seen above zero`, and a timeout of `/metrics`. No promise was broken.

**No node hung.** The last fault ended at 76 s, and the check then asks the nodes in turn for 90 s. The timeout is that deadline, which fell during a scrape of node-4.
That node served new requests at 163, 165, 168 and 170 s, and stopped cleanly. The run kept no counters, so we cannot prove that they were zero, but the check would have ended at the first that was not.

**Such a wake is rare in this scenario.** We ran it with its own load and seed and `--for 70s`, to count and not to pass. Each cell gives the wakes from the compressed rung, out of the wakes from all three rungs, on all four nodes.

| Build | A node's own RAM, of 1 GiB | First run | Second run | On two cores |
|---|---|---|---|---|
| As it is | 550 MiB | 2 of 170 | 1 of 285 | 5 of 106 |
| Lowerings do not wait for a wake (9d0e643), nor run in the background (548c312) | 550 MiB | 1 of 186 | 3 of 176 | 3 of 99 |
| The node sets aside what it did at 97109e0 | 380 MiB | 4 of 178 | 6 of 413 | 4 of 131 |

The machine's load was between 60 and 370. Eight runs passed, and we stopped the one with 413 wakes to free the machine. The run with 285 had seen none after two minutes, so it nearly failed in the same way.

- A run compresses only 13 to 23 guests, and parks up to 205. A guest is compressed only if its image fits in RAM beside it, and with 128 MiB of ballast there is room for few guests.
- The two changes to lowering make no difference that we can see. The other changes of 9d0e643 apply only to nodes with more than 16 GiB.
- The node's larger own RAM may have made it rarer: 8 of 561 wakes against 14 of 722. These counts are too small to tell. That RAM keeps [the node's bound](memory-bound.md), so we did not give it back.

With so few in a run, some runs will have none, and `ladder` will fail again. The scenario leaves this wake to chance, as it once did its fault.
A replacement needs a load that brings such wakes about reliably, and a second reader. We changed neither the test nor the product.

## The suite starved its own guests

At 5788aed, on a machine of 32 cores that ran nothing else, the system tests kept the load near 400 for a quarter of an hour, and four of them failed.

| test | what it saw |
|---|---|
| `TestScenarios/ladder` and `crash-in-move` | Requests had no answer after 55 s. In `crash-in-move` the first such requests came before any fault, and the routers went on refusing others on time. |
| `TestTheWorkspaceBenchmarkRuns` | It was not done after 4 minutes. |
| `TestASmallMachine` | It took 359 s, against 13 s alone. A guest that was meant to outgrow its machine grew so slowly that it survived. |

A cluster's servers count as 100 threads, and its guests together as one ([starvation](starvation.md)). That is right for one cluster on a machine.
But the suite ran eight packages at once, each with up to ten clusters, and every cluster's servers went ahead of every cluster's guests.
The suite has grown in this round until the servers alone could fill the machine, and a guest then got next to no processor time.

So the scenarios now run as a step of their own, eight at once as before, and the other system tests run four packages at once.
No test's limits, timing, workload or seed has changed, and each still runs beside many other clusters.

### 3a182833: the second reading

Someone who did not write it read that commit, and the log of the failed run. The records of the two scenarios were no longer there.

**`make test` runs every test that it ran before, with the same limits, workload and seed.** `go list` gives the same 55 system packages
and the same 92 race packages for the old and the new commands. No Go file has changed. `test-faults` has the old flags, and skips neither
`TestScenarios` nor any scenario. A failure in it still fails `make test`. Only `make test-system` by itself has lost the scenarios.

**The tests do have less load beside them, so the suite is a milder test of a swamped machine than it was.** That load was never set by a test.

**I do not think that it hides lost data or a wrong answer. It does stop showing a weakness of the system.** The log has neither of those two.
It has requests that hung, one that its guest began late, a fault that could not be arranged, and a bystander in a third cluster that waited 98 s.
Hangs began before any fault, and in separate clusters at once, which fits starved guests better than a deadlock.
But nobody measured the guests' processor time, so the cause is likely, and not proved.
The weakness is that guests have no least share. Two clusters on a machine, or one node whose own work fills it, can keep a delivered request
unanswered for a minute. [sandbox.md](../docs/sandbox.md) gives the weights, and no test bounds that wait.

**So the failure is a bug that is still open, and this commit is no fix for it.** In the next run of `check.sh`, at a load of about 300,
the same two scenarios failed again, and `crash-in-move` with the same hangs. That is now [NEW-421](bugs/NEW-421.md).

## A retry on a full folder that failed once

`TestASaveThatFreesRoomNeedsNone/of_two_packs` failed once under the race detector, at a load of about 200. It saves, and saves again if that fails, and the second try found the folder full.
It did not come again in 24 runs, half of them with random delays in each put. We first blamed the wait between retries, and a second reader showed that to be wrong.
One read that takes over a second gives the same failure every time. That was a bug of the system, [NEW-497](bugs/NEW-497.md). The test is unchanged.

## A run that shared its machine

At c5c5910 the suite ran beside `journal/verify/check.sh` and several other clusters, which was a mistake. Its first step failed at a load of 100 to 280, and we stopped the scenarios at a load of 670.

| test | what it saw |
|---|---|
| `TestAForgedCopyIsNotSpreadOverRottenTrueOnes` | This was a bug of the system, [NEW-450](bugs/NEW-450.md). The test makes one pass of repair, so it can still fail if a server is silent during that pass. |
| `TestASaveThatFreesRoomNeedsNone` | See the section above. |
| `TestAFullDiskOnlyPausesTheMember` | It was still making its steps, one after another, when its 5 minutes ended. |
| `TestReplaceEveryServerUnderLoad` | Repair had four packs left after 2 minutes, in which servers fell silent 218 times. |

We changed none of these tests, and none of their limits.

## Two failures that merged fixes caused

A run of `make test-system` on d9e9c41f found both, before anything had landed.

- `TestSecretsStayWhereTheyBelong` found a key from the join secret in each node's folder. The mark of [NEW-395](bugs/NEW-395.md) was such a key, though it opened nothing. It is now a hash of that key. The test is unchanged.
- `TestAStopLosesNoTimerWhileAnotherNodeServes` failed because its stand-in for a sandbox committed checkpoints that had no packs, and since [NEW-396](bugs/NEW-396.md) a node stops at that.
  In the daemon's tests the stand-in now puts a pack for each save. No assertion or limit has changed.

A second reader checked both changes, and found each test as strict as before.

## A machine that had half of its cores

c275ebe7 passed `make test` in 41 minutes. An hour later, on the same virtual machine, it took 60 minutes and failed two scenarios.
Afterwards we saw that the host kept 30 to 58% of the processors' time whenever the machine was busy, so its 32 cores did the work of about 16.

| scenario | what it saw | cause |
|---|---|---|
| `all-leases` | Two actors were rolled back. | These were bugs of the system, [NEW-630](bugs/NEW-630.md) and [NEW-631](bugs/NEW-631.md). |
| `ladder` | Two requests had no answer after 55 s. Their guests were at work all that time. | This was a bug of the system, [NEW-421](bugs/NEW-421.md), on a machine that was short of processors. |

All three are fixed. **The test was wrong too, in how it counted cores.** It gives each cluster four, since the load is fixed and the deadlines are by the wall clock.
But it counted the cores that the machine lists, so there each cluster had two. No system can keep a deadline without the processors for the work, and NEW-421 has a run that shows that.

It now leaves out the time that the host keeps, which Linux reports as stolen (`cores_test.go`, which has since been deleted). A machine that has all of its 32 cores runs eight clusters at once, as before,
and one that has half of them runs four. No scenario's limits, timing, workload or seed has changed for this. On a machine like that one, each scenario does have less load beside it than it had.

### A second reading of both changes

The reader wrote neither change, read both and the failed run's output and lease logs, and ran `all-leases` once with both. It passed, in 112 s. No other scenario was run.

**`all-leases` ([NEW-632](bugs/NEW-632.md)): the old test was wrong, and the new one is as strict.** It demanded three lost leases of each node, from a fault that need not end one if the registry is slow.
The stop is now never shorter, and no check has changed. The change would not have hidden the failure above, in which every node did lose three leases.

**`cores_test.go`: the old count was wrong, but the new test is as strict only in what it checks.** The old one meant to give each cluster four cores, and did not where the host keeps some.
Every scenario keeps its checks, limits, load and seed, and where the host keeps under 6% of the time, as many run at once as before.
Elsewhere it is an easier test, since fewer run at once: six of eight with 23% kept, and four at the least. (That was three when it was read, which could have outlasted the timeout.)
The overload that it removes is what showed NEW-421, NEW-630 and NEW-631, and `ladder` has not been shown to pass under that overload since the fixes.
Those three now rest on their own tests. The stolen time was also measured after the failed run, and not during it.

## A crash at a fill, and arranged moves that had no room

2027-01-08. On saturated processors, at a load of about 600, `crash-in-move` failed in two runs of the suite, and passed in one between them.
One failure was "crash-at-prefetch node-3: it still runs, though its moves were arranged". The other was "crash-at-fill node-2: it still runs".
No promise was broken. **The test was wrong in two ways.** The product is unchanged.

**The nodes fill as many guests as before.** We first suspected that day's changes to sleep, and then the memory of a slow link.
We played the scenario's load with no fault, and timed what held the fills back. It was mostly a lack of room, and never a slow link.

| build | machine's load | seconds | fills that each node finished |
|---|---|---|---|
| 2e0e3233 | 490 | 70 | 16, 17, 18, 22 |
| 92bf4a25 | 850 | 70 | 14, 15, 21, 22 |
| 92bf4a25 | 700 to 850 | the first 90 of 180 | 11, 16, 24, 25 |
| the same run, with one node restarted | 700 | the last 90 | 18 on that node, and 27, 30, 39 |

**The crash at a fill was left to chance.** The node had to finish four fills in 90 s. Most hints follow a pause, and their clients wait for it.
In the failed run those 90 s had 110 pauses that parked or dropped an actor. Our last run had about three times as many, so the same share
gives a restarted node about six fills, and fewer than four in one run of seven. That run kept no counters, so this is an estimate.
Its node was healthy, and gave 161 answers.

**The arranged moves could not work for long.** They kept the canary busy on the node, and sent hints for another actor.
A guest with ballast holds about 280 MiB once it has touched its memory, and a hint gets room only up to 437 MiB. A busy guest is never closed for a hint.
So the moves worked only while one of the two was partly loaded. After that each hint waited for room until it expired, as
[documented](../docs/architecture.md#moving-up). That fits the waits of 30 s [above](#a-crash-that-the-load-did-not-bring-about), which we had blamed on the link.
We have no history of the failed run, but the stall came in our first try. Here no crash was set, so that the moves could be counted.

| the busy guest | machine's load | seconds | fills | what the hints waited for |
|---|---|---|---|---|
| the canary | 300 | 60 | 2 | room, for 30 s |
| a new guest with ballast, and one request a second | 230 | 60 | 1 | room, for 42 s |
| the same | 190 | 40 | 0 | room: it held 281 MiB, and the hint needed 280 |
| a guest with no ballast | 120 | 60 | 82 | |

We had guessed that a new guest is half the size. It is not, since it leaves as much garbage as it makes ballast.

**The replacement** has the same load, seed, crash points, 90 s and checker. These things differ:

- While moves are arranged, the busy guest is a second canary with no ballast. The last audit covers it. `ladder` gets its template too, and does not use it.
- The crash at a fill may be arranged, as the other two may. That once left a [gap](#the-second-readers-verdict-on-crash-in-move): nodes that never fill under load would pass.
  So it is arranged only if, in those same 90 s of load, the nodes have finished four fills each on average. Otherwise the scenario fails as before.
  We first asked for four in all, and a second reader found that four times less strict. The runs below came before that correction.
  One case still passes that used to fail: the restarted node fills only when it is quiet, while the others fill under load.
  The demand on one chosen node is now a demand on the cluster. `torpor verify` still makes the old one, since it fails if any fault is arranged.

We ran each of these once after the change. The replacement has not been run at a load of 600.

| run | machine's load | result |
|---|---|---|
| `crash-in-move`, forced to arrange all three crashes after a first wait that ran out | 50 to 110 | passed |
| `crash-in-move` | 55 | passed, with nothing arranged |
| `crash-in-move`, starved | up to 390 | passed. The crash at a prefetch was arranged. The nodes then finished only two fills, which counted as lateness |
| `ladder` | 260 | **failed**: no guest woke from the compressed rung. No promise was broken |

**That failure of `ladder` [has since been mended](bugs/KNO-12.md#the-pairs-were-not-small).** About 120 wakes of its pairs were from the disk, so the nodes parked those guests and did not compress them.
`PlayPairs` takes a new guest to be half the size of an old one, which the 281 MiB above contradicts. That is a lead, and not a proven cause.
A starved run had failed so before this change. The unused template starts no guest, so we do not think that it is to blame, but we did not test that.

### A starved run with no fault

In the same run of the suite, the starved `crash-in-move` failed with "none of 0 faults struck live work". Its canary had no answer for 90 s, so no fault was played.
That is the lateness of [NEW-690](bugs/NEW-690.md), which the test means to allow, and the last audit passed. Our first cure excused a weak run if a wait had run out.
But then a run could pass with no fault at all. Now no weak run is excused. If a wait runs out before the first fault, the neighbour leaves, and the faults are played with no excuse.

## A held fault that no other followed

2027-01-08. `TestFaultsAreServedConcurrently/unwatched` hung in a run of the suite. It held the twentieth load of a page until another came, and none did.
At 2e0e3233 it hung too, in 4 of 27 runs beside the fault scenarios. The hang showed only that the guest's other threads sometimes wait for the one that is held. We did not find out on what: Go's collector and the sentry's locks are both likely.

The test now lets such a fault go after a second, and holds the next. It fails unless two were served at once, as they never are by a pager that takes one at a time. It then passed 80 runs of 80.
**It is less strict:** any fault may be the one that is overtaken, and not only the twentieth. A second reader, a model, has since read it, and found it slightly looser.
