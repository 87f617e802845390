# A model of the protocol

2027-01-04. Status: in use. A model of the packs that forks share, `pins.pml`, has been added since, and so has [one of the gate](confirms.md), `gate.pml`.
[One of waiting actors](#waiting-actors), `waiting.pml`, has a bug that the code had too.

Fault tests cannot try every order of events, and a bug in the ownership protocol may need one exact order.
So the model checker Spin tries every order, in a small model of the protocol that is written by hand.
It takes a few seconds. It found no bug, and it showed that no promise depends on the leases.

    go test ./test/model

## The problem

Fault tests try a few thousand orders of events. The bugs that matter here need a stall at one exact step, and a
transaction that arrives after its sender has given up. `test/model` has Spin try every order, for a small system.

| model | bounds | states | seconds |
|---|---|---|---|
| `lease.pml` | 2 nodes, 2 incarnations, 2 deliveries, 2 saves | 767,276 | 2 |
| `lease.pml`, with no lease ever checked | 3 incarnations | 1,390,373 | 3 |
| `lease.pml`, with no lease ever checked | 2 incarnations, 3 deliveries, 3 saves | 734,115 | 1 |
| `order.pml` | 4 requests, 3 incarnations | 910,738 | 2 |

A *guard* is one check that the protocol makes. The test takes out each of 20 guards in turn, and requires the promise that it protects to
break. `go test ./test/model -size 'LIVES=3 DELIVERIES=3 SAVES=3'` searches further.

## Making it small enough

Our first model did not finish in 100 s, even with 2 incarnations. Three changes together brought that to 2 s, and none of them hides a
dangerous case:

- The scrubber, which deletes unused packs, could run at any time. Now it runs after every step, and a pack that it marks for deletion
  counts as deleted at once. That is the worst case.
- The network kept a spare copy of a transaction. Now it keeps none. A copy can only matter while the revision is unchanged, and then the
  original is still there to arrive.
- Each node could take an actor away from a dead holder, in several steps. That succeeds only if nothing has changed since its read, so it
  is now one step.

## What we learnt

- **No promise needs the leases.** With every check of a lease taken out, all of them still hold. That is why a node may take a new lease
  and [carry on](lapsed-leases.md). Checking the lease and not the fence, on the other hand, lets out an answer from an incarnation that has
  been replaced.
- **Order needs no counters in the record.** It needs three things: each attempt names one fence, an incarnation refuses a lower counter,
  and a request that was sent behind another waits for it.
- **We were wrong that order needs a fourth rule.** We thought that a router must never go back to a lower fence, and the test that
  took that rule out found no violation. A router names a fence only after every lower one has ended, so an attempt under a
  lower one is never delivered. The rule only saves a round trip, and the test now checks that order holds without it.

The model found no bug in the protocol.

## Waiting actors

`waiting.pml` has one incarnation, with a guest that is stopped, lowered and continued, and that makes two outbound calls, while another actor wants its worker.
It has 141,703 states. A crash can come between any two steps, so the model asserts after each that a crash would be counted, and that the head holds no half of a request.
Each of its nine guards is needed.

One of those guards was not in the code. The node marked a call as unsaved work when the actor's goroutine heard of it, and the call's bytes did not wait for that.
A node that died in between lost the call with no rise of `Torpor-Rollbacks`. `NO_MARKING_FIRST` shows it. Outbound bytes now wait at the gate for the mark.
We never saw it in a run: killing a node as its guest's call arrived did not hit the gap, which is about as long as one write to the registry.

The model leaves out deadlines, streams, failed saves, and the time for which a connection counts as in use. In it, a call is in use until the guest has read the answer.

## What it leaves out

It is a model of the design, written by hand, and nothing ties it to the Go code. It checks that nothing bad happens, and not that anything
good ever does. `lease.pml` has no holds or streams, no deletion, no failed saves, no ranges of lost requests and no recovery of a lost registry. It
takes etcd and the store to be correct.
