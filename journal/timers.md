# Timers

2027-01-04. Status: in use.

A guest can ask to be woken at a time. Its timer must survive crashes and rollbacks, and fire once.
The registry keeps each actor's timers. A timer is added before the checkpoint that knows of it, and removed only after the checkpoint that has forgotten it.
So a crash can fire a timer needlessly, but never loses one. An answer that sets a timer waits for a save.

    go test ./internal/service/timer
    go test ./test -run Timer

## The problem

A timer has to survive crashes, arrive once, and cost nothing for the two million actors that have none.
Nothing here was a question of speed, so we weighed the options by reasoning, and built only the one in bold in each table.

## Where they are kept

| option | verdict |
|---|---|
| in the checkpoint | The timers would be exactly in step with the guest, but nobody could find what is due without opening every actor. |
| a field of the record | Every request would rewrite it, and finding what is due would be a scan. |
| a key for each timer | A late copy of "set, if absent" could bring back one that had been cancelled. |
| **one key for all of an actor's timers, and one in an index by time** | An actor with none has neither. One comparison guards every change, and the bound of 64 timers is easy to keep. |

The index is split into 16 shares, so at most 16 nodes look at it, with one read of each share every 250 ms, however large the cluster.

## In step with a guest that may roll back

Our first plan wrote the guest's changes of timers to the registry before its answer left. That plan can lose a timer. A guest has a timer
for 10:00, a request cancels it, and the node dies before the next checkpoint. The guest wakes as it was, waits for 10:00, and nothing
comes.

| option | verdict |
|---|---|
| write the timers with the checkpoint's commit | This is exact, but the answer would promise a timer that a crash could still lose, and every commit would have to know of timers. |
| mark each change with its seq, and judge it by the record's lost ranges when it is due | This is exact, and needs no save. But a guest that puts a timer off at each request keeps an entry for each request until it is known whether that request was saved. |
| **add before the checkpoint, and remove after it** | The answer waits for a save. A crash in between leaves both timers, so one fires needlessly, and none is missed. |

## Firing once

A firing is an ordinary durable request, with an id made from the timer's nonce. So the actor's ledger of request ids makes it safe for two
nodes to fire one timer, and the claim that a node takes first only saves effort. The timer is removed when the answer begins, which is
after the checkpoint. If a repeat is told `rolled_back`, the timer gets a new id.

That showed a gap in the API. A durable repeat whose answer was too large to keep was told `already_ran` at once, when a crash could
still undo the request. It now waits for the checkpoint, as a replayed answer does.

The runtime's own timers, which end an E2B sandbox, delete in one transaction with a check that the timer still stands. Otherwise a client
could be told that its sandbox has another hour, and lose it a moment later. After [a rebuild of the registry](catalog.md) they only pause
it, because an extension may have been lost.

## A review

A reviewer who had not written the code found four bugs, and each now has a test that failed first.

- **A node that stopped could lose a timer.** It ended its call to the guest while the timer was being written, and then saved the request.
  That write now lasts as long as the incarnation.
- **A timer that had been put off still fired,** if the client hung up before the checkpoint, since the old one was then never dropped. Such
  a call now goes on after its client has left.
- **A guest with 64 timers could move none,** because the new one was counted beside the old. A timer that repeats then ended in silence.
  The bound is now on names, and on 192 entries.
- **A million timers that were due stalled every wake.** etcd counts all of a range even if it has a limit, and the search for due timers
  shared a batch with wakes' reads. The search now reads a stream and closes it early, as listing does.

We measured each way once, with 1,000,000 timers due, on one member of stock etcd, on a shared machine of 32 cores at a load of 120 to 130.
Each cell is the median and the p99, in ms:

| how due timers are found | one search, of 40 | reading a record meanwhile | making an actor meanwhile |
|---|---|---|---|
| ranges with a limit | 469, 685 | 36, 474 | 60, 637 |
| streams | 12, 41 | 0.9, 23 | 3, 33 |

One limit remains. Timers fire in the order of their times, 256 at once on a node, so many timers at once, or slow handlers, make later
timers late. That includes E2B's timeouts. (Slow handlers [no longer do](bugs/NEW-144.md).)

## A call that never answered

We added this on 2027-01-05. To rerun it: `go test ./test -run TestATimerWhoseCallARestartCutsFiresAgain`.

A stop gives requests 5 s, and then breaks them off and saves the actor. If it broke off a timer's call, the repeat was told `already_ran`,
and the timer was removed. A repeating timer is set again by its call's answer, so it ended for good. The same happened at `--max-busy`, and
when the guest hung up.

| option | verdict |
|---|---|
| fire again whenever the repeat finds no answer | An answer is also missing if it was large, or is 64 requests old. Those timers would fire twice. |
| keep a mark "unanswered" among the kept answers | The mark is gone after 64 requests, and the timer with it. |
| **the actor's node replaces the timer before a checkpoint can hold the call** | This is again the rule of adding a timer before the checkpoint. If the write fails, the call is rolled back, and that fires it again too. |

The replacement waits as any failed timer does, so a guest that never answers costs a wake every few minutes.
