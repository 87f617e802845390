# Where the mailbox lives

2027-01-04. Status: in use.

Any router may get a request for any actor, yet an actor's requests must form one queue (its *mailbox*) and keep their order through a failover.
The mailbox lives at the node that holds the actor, and each attempt names the one fence under which it may be delivered.
A request makes one network hop and not two, and the registry stores nothing for the sake of order.

    go test ./internal/router -run TestOrderSurvivesABadNetwork
    go test ./test/model

## The problem

Any router serves any actor. Yet an actor's requests must meet in one queue, start only one activation
among them, and keep each router's order through a failover. The hard case is a node that stalls
with an attempt in its socket buffer. The router gives up, a later request is delivered elsewhere,
and then the node wakes up and finds the first one.

## The options

**A home router** was the starting design. Rendezvous hashing gives each actor a home router, which keeps the mailbox. The router at which a
request enters numbers it with a counter. Each `deliver` step records, in the registry, the highest counter of each entry router, and
refuses lower ones.

**The mailbox at the node** is the other design. The mailbox is at the node that holds the actor, or is about to. The entry router goes
straight there.

We did not build the home router. These are counts, not measurements:

| | home router | mailbox at the node |
|---|---|---|
| network hops for a request | 2 | 1 |
| processes whose stall holds a request up | entry, home, holder | entry, holder |
| state in each record for order | a counter for every router that ever called | none |
| two routers wake one actor at once | one activation | both routers try the same node first. If they do not, the registry lets only one node activate it |

At a 3 ms round trip the extra hop is most of the 5 ms that Torpor aims to add, at most, to a request for a running actor. The counters
were what decided it. With 1,000 routers, where each restart counts as a new router, the counters have to be pruned, and we
found no way to prune one that did not rest on a clock.

## How order is kept without counters in the record

A *fence* is the number in an actor's record that rises whenever the actor changes owner. An *incarnation* is the actor while it runs under
one fence.

- An attempt carries the record that its router read, and may be delivered only under that record's
  fence (or the next, if it had no holder). A router never goes back to an older record. So a late
  attempt is either refused by the fence, or reaches the very incarnation that had the later request.
- That incarnation remembers each router's highest counter, in RAM.
- A router sends a request as soon as the one before it is *queued*, and names that predecessor. A mailbox
  refuses a request whose predecessor it has not got, and when it loses a request it turns back all
  that followed it.

Carrying the record also saves the node a read: it starts the restore and the activation at once.

## What we got wrong on the way

- The first sketch sent a request only when the one before it had been *delivered*. That is simpler,
  and keeps a router's order, but requests then wait at their routers and not in the mailbox: A and B
  at one router and then C at another would be delivered A, C, B.
- The second sketch let a mailbox drop one request when its connection broke. The router sends that request again, perhaps after a release,
  by when the request after it has been delivered. That is why a mailbox turns back all the requests that followed a lost one.

`TestOrderSurvivesABadNetwork` loses, cuts and delays a tenth of all attempts while actors are paused
and moved, and `test/model` checks that order breaks without this rule.
