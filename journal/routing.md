# Where the mailbox lives

## The problem

Any router serves any actor. Yet an actor's requests must meet in one queue, start one activation
between them, and keep each router's order through a failover. The hard case is a node that stalls
with an attempt in its socket buffer. The router gives up, a later request is delivered elsewhere,
and then the node wakes up and finds the first one.

## The options

**A home router** was the starting design. Rendezvous hashing gives each actor a home, which keeps the
mailbox. Each `deliver` records, in the registry, the highest counter of each entry router, and refuses lower ones.

**The mailbox at the node** that holds the actor, or is about to. The entry router goes straight there.

We did not build the first. These are counts, not measurements:

| | home router | mailbox at the node |
|---|---|---|
| network hops for a request | 2 | 1 |
| processes whose stall holds a request up | entry, home, holder | entry, holder |
| state in each record for order | a counter for every router that ever called | none |
| two routers wake one actor at once | one activation | both pick the same first node; if not, the registry picks |

At a 3 ms round trip the extra hop is most of the 5 ms that a running actor may add. The counters
were what decided it. With 1,000 routers and each restart a new one, they have to be pruned, and we
found no way to prune one that did not rest on a clock.

## How order is kept without them

- An attempt carries the record that its router read, and may be delivered only under that record's
  fence (or the next, if it had no holder). A router never goes back to an older record. So a late
  attempt is either refused by the fence, or reaches the very incarnation that had the later request.
- That incarnation remembers each router's highest counter, in RAM.
- A router sends a request as soon as the one before it is *queued*, and names that one. A mailbox
  refuses a request whose predecessor it has not got, and when it loses a request it turns back all
  that followed it.

Carrying the record also saves the node a read: it starts the restore and the activation at once.

## What we got wrong on the way

- The first sketch sent a request only when the one before it had been *delivered*. That is simpler,
  and keeps a router's order, but requests then wait at their routers and not in the mailbox: A and B
  at one router and then C at another would be delivered A, C, B.
- The second let a mailbox drop one request when its connection broke. The router sends that request
  again, perhaps after a release, by when its follower has been delivered. Hence "turns back all that followed it".

`TestOrderSurvivesABadNetwork` loses, cuts and delays a tenth of all attempts while actors are paused
and moved, and `test/model` has the rule as a guard.
