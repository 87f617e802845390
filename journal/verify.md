# Checking the promises from outside

`torpor verify` and its checker were written from the public contract by someone who wrote none of the
system. [docs/promises.md](../docs/promises.md) lists the checks. This page says why they look as they
do, and what they found. Every run here shared 32 cores with other builds and tests, at a load of 100 to 190.

## The problem

A client sees headers, and a runtime that loses work can get its headers wrong too. The checker needs
its own way to know what was lost, delivered twice, or said by a fenced copy.

| option | verdict |
|---|---|
| A counter in the guest, and a linearizability checker | Not built. A rollback is legal, so the model must allow any jump back, and two histories reach the same count. The search also grows with each unanswered request |
| Send the guest's whole log with each answer | Not built: the record grows with the square of the run |
| **A hash chain with kernel randomness in each link** | Chosen. A state names its whole past, so the links form a tree and no search is needed |

Three details did most of the work:

- Each **attempt** carries its number in a header, and the link records it. So "this 503 was never
  delivered" is checked for that attempt, even though a retry with the same id did run.
- A client tells the guest a few links that it knows, and gets only the newer ones. The tree has no gaps.
- Late output is legal, and output *made* after the fence is not. Only the guest's clock can tell them
  apart. A restored guest may also rightly go on with old work, so a tick is condemned only by a request
  that is kept for good.

## Does it catch anything?

The checker's test plants violations in made-up histories. We also planted bugs in the real node, one at a time:

| bug | scenario | caught as |
|---|---|---|
| outbound traffic skips the gate | `double-activation`, `cut-node` | promise 3, 14 and 46 times |
| the gate does not ask the registry | `cut-node` | promise 3 |
| a crash is not counted | `restart` | promise 1 |
| a durable answer does not wait | `kill` | promise 1 |
| the ledger forgets ids of older epochs | `restart` | promise 4 |
| `Torpor-Expect-Rollbacks` is ignored | `restart` | the headers' rules |

**The first of these got past promise 3 at first.** The guest opened a new connection every 16 reports.
Under a frozen node the dial hung, so what it said after the fence never reached a socket, and only the
node's own counter gave the bug away. Now ticks stay on one connection.

Four more ways in which the test was weaker than it looked, or wrong:

- In `cut-each`, the client asked through the router that was cut off, and the fault ended after 8 s
  whether or not anyone had taken over. In two rounds of three no one had. Now the client avoids that
  router, and a fault lasts until the actor has been served in spite of it.
- The double activation test timed its slow request from when it was sent. On a busy machine it was
  delivered seconds later, and the test wrongly said that no call was at work. It now uses the time of delivery.
- The checker took `queue`, `lease` and `restore` in `Server-Timing` for the time that a request was held.
  A request that joins a wake is told of all of it: one showed 3.0 s, and reached the guest in 0.7 s.
  The header now convicts unless the guest's clock shows that the delivery was in time.
- The report of failover left out any that outlasted one request's wait, which are the worst. The test
  that wants a failover measured found that.

## Bugs found

| what | how to see it | state |
|---|---|---|
| 404 for an actor that exists. Its id had been deleted and used again, a router still had the old route, and the old node was cut off | `torpor verify mix --for 150s --actors 4 --rate 40 --lease 2s --checkpoint-every 1s --seed 386746677`; once in 5,890 requests | fixed: the router now says `unconfirmed` |
| 503 came 1.26 s and 1.38 s after the wait, against promise 5. The router itself used 0.75 s of the second that it is allowed | `taskset -c 30,31 go test ./test/faults -run Scenarios/old-disk` on a machine that is otherwise busy | the router now uses 0.45 s. One run since passed, at a lower load |

A seed fixes what is asked, not the timing, so a command only makes its bug likely.

## Longer runs

Four nodes of two workers, with a lease of 5 s and a checkpoint every 2 s unless it says otherwise.
Rollbacks include those of guests that were asked to crash.

| scenario | load | requests | faults | rollbacks | violations |
|---|---|---|---|---|---|
| `mix`, 4 min | 20 actors, 50/s | 10,671 | 49 | 63 | 0 |
| `mix`, 4 min, lease 2 s, checkpoints every 0.3 s | 20 actors, 50/s | 8,576 | 45 | 69 | 0 |
| `all-at-once`, the same settings | 20 actors, 50/s | 13,145 | 144 | 146 | 0 |
| `mix`, 150 s, lease 2 s, checkpoints every 1 s | 4 actors, 40/s | 5,890 | 45 | 52 | **1** |
| `kill`, 4 min | 16 actors, 20/s | 8,039 | 42 | 72 | 0 |
| `full-disk`, 100 s, checkpoints every 0.5 s | 10 actors, 20/s | 3,262 | 10 | 9 | 0 |
| `outage`, the same settings | 10 actors, 20/s | 2,420 | 16 | 13 | 0 |
| `wiped-disk`, 100 s | 24 actors, 20/s | 3,071 | 12 | 32 | 0 |
| `crash-in-save`, 100 s | 24 actors, 20/s | 3,332 | 18 | 79 | 0 |
| `rot`, 130 s, 9,724 bits flipped | 16 actors, 12/s | 3,546 | 6 | 9 | 0 |

After bits were flipped on a store server, every checkpoint had three good copies again 27 to 36 s after the last round.
A run writes much: three clusters at 50 visits a second held 14 GB after 100 s.

**Failover**, in the `kill` run, from a node's death to the answer of the last waiting actor with unsaved
work. The bar is 6.5 s.

| what died | 7 deaths each |
|---|---|
| a node alone | 4.98 to 5.86 s |
| a node, the registry's leader and a store server | 6.40 to 6.87 s |

An overloaded machine misses the bar: 7.5 s on two shared cores, 11.5 s at a load of 440, and once 17.7 s at
a load of 200. That time the registry's reads were timing out, and it took 14.7 s to give the node up.

## Not covered

- A jump of the wall clock and a loss of power need real machines. A time namespace shifts only the
  monotonic clocks, and only from a process's start.
- The collector waits 30 s before it deletes, so it does little in the shortest scenarios. Use `--for`.
- One guest program, with no `--warm` template and no WebSocket.
