# RCR-1. A request ran after one that had reached another router later, since its node forgave the delay

## How it showed

A model that checked a record of clients' requests found two ways. After two quiet minutes, a request that a lossy link had held up ran after one that came 160 ms later. With a node that stalled for 1.5 s again and again, 5 of 6 requests ran after one that came a second later.

## Cause

The node learnt each router's clock from the very messages that it judged. It forgave 1 ms for each quiet second, with no bound, and took two equal delays for a clock that had stood still.

## Fix

The wall clocks say how long a message was on its way. Round trips bound the error of that: the node's answer `Queued` has its monotonic clock, and the router keeps the least and the most by which that can be ahead of its own (`mailbox.Offset`).
The bounds widen with time, but a delay never moves them. So with right wall clocks every delay is seen, and a wrong one is off by no more than the bounds' width. The node keeps nothing for each router, and `mailbox.Transit` is gone.

| option | why not |
|---|---|
| Wall clocks alone | A router whose clock is behind would be refused for good on any shared actor. |
| The earlier of the old estimate and the wall clocks' | It has the same fault. |
| Round trips alone | After a quiet hour, their bounds are 7 s apart. |

## Test

    go test ./internal/policy/mailbox -run Offset
    go test ./internal/router -run TestARouterWhoseClockIsWrongIsNotKeptOut

The first replaces the test of `Transit`, with each of its cases and the two of this bug. The finder's two scripts now have 0 of 4 and 0 of 8 requests out of order.

## Cost

A few bytes in each message. A router of format 10 sends no bounds, so during a rolling upgrade its wall clock alone counts.
