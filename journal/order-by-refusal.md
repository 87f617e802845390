# Order across routers is kept by a refusal

2027-01-10. Status: in use.

Requests at different routers ran out of order in a drain, behind a stalled router, or when pipelined.
Now the record keeps the latest arrival that has been delivered, and a request that came over 100 ms before that is refused with its id unspent.
The price is a rare `not_delivered`, and a wait of up to 250 ms after a fault.

    go test ./internal/router -run 'Order|Passed'

## The problem

A record of 26,499 requests under 83 faults had 1,788 pairs at different routers, and 142 were out of order: 135 near a fault, and 7 pipelined ([COR-2](bugs/COR-2.md), [COR-3](bugs/COR-3.md)).

## The options

| option | result |
|---|---|
| Longer reservations | A node cannot wait for a request that it has not heard of, and a stalled router tells it nothing. |
| Ask every router before each delivery | Not built. One stalled router would hold up every actor. |
| Have the router send a passed request again | That is the same wrong order, hidden. We do it only for E2B's SDK and for browsers, which retry nothing. There the node simply delivers it, which also keeps it ahead of its router's later ones. |
| Refuse the passed request | Chosen. |

| case, one run each | before | with the refusal, and places passed on in a drain |
|---|---|---|
| drains | 12 of 20 out of order | 0 of 20, none refused |
| pipelined | 5 of 5 | 0 of 5, 5 refused |
| a stalled router | 5 of 5 | 0 of 5, 5 refused |
| six clients of one actor, with drops and drains | 0 of 1,677 refused | 0 of 1,668 refused |

## What the first version got wrong

These were found by reading, and have tests. Their gains were not measured one by one.

- **A crash forgot the order since the last commit.** It is now in each entry of the node's log.
- **It ordered a request by its first byte.** A slow upload to a shared actor would have been refused every time. It is now the last byte, as at one router.
- **It ignored any time in the future.** So a move to a node whose clock was a second behind forgot the order altogether. A new incarnation now lowers such times to its own start, and drops them only beyond a minute. Within an incarnation they follow the monotonic clock.
- **A stalled node took its requests for new,** since an attempt carries only its age when it was sent. The router's wall clock would mend that, but a router that was behind would be locked out. So the node compares monotonic clocks with that router's promptest message (`mailbox.Transit`).
- **After a failover, the routers' requests race,** and the losers would be refused. A request that reaches the node over 100 ms old now waits until 250 ms after that, if its actor is shared or it is a second old. The wake runs meanwhile. [Only a fault starts that wait now](order-and-stops-review.md).

With all of these, one more run gave the same counts for the first three cases, and the six clients had 0 of 1,221 requests refused with no fault, and 0 of 836 with drops and drains. The machine was crowded.

## What is left

`mailbox.Transit` forgave real delays, and [round trips have replaced it](bugs/RCR-1.md). [Only reads are still delivered late](bugs/KJ-7.md). The simulator and the models have no clocks of routers, and do not have this rule.
