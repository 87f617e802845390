# REC-9. A request passed one that had reached another router half a second earlier

It is also known as T13.

## How it showed

A model that checked a record of clients sent a slow request, a snapshot and a request to one router, and a fourth request to another. The fourth ran before the third.

## Cause

A mailbox sorts what it has by the times of arrival at the routers. But a router sent a request only once it was first, or as a call behind a call.
So the node knew nothing of a request that waited behind a snapshot, a fork, a pause or a resume, nor of one of those that waited behind a call.
After a pause, the node also turned all waiting calls back, and they raced to come again.

## Fix

A request that its router keeps back reserves its place in the mailbox. A call that is turned back for its fence leaves a reservation too.
A later request of another router waits for it, for at most 500 ms after its own turn has come.

The other design, in which anything follows anything into the mailbox, was not built. A fork whose answer is lost is made again by its router, and would then hold a later call.
A reservation can only delay, so nothing else rests on it.

## The bound

Routers share no clock, and do not hear of each other's requests. A node that has a request cannot tell "there is no earlier one" from "there is one, at a router that is frozen or cut off".
To wait until it could tell would let any one router stop every actor, against promise 5. So the order between routers is that of arrival among the requests that the node has heard of.
It has not heard of one that is on its way, that waits for the registry, or that is sent again because the actor has gone to another node.

## Test

    go test ./internal/router ./internal/policy/mailbox -run 'AcrossRouters|AReservation'

## Cost

One more call to the node for each request that is kept back. If a call that was turned back never comes again, other routers' requests wait for up to 500 ms.

## A failure by chance

Its test failed in a run of the whole suite, and then in 3 runs of 180 on a busy machine. A node dates an arrival by the message's age, so the message's time on the way made a request seem later than its own reservation.
A request now takes the earlier date of its reservation. The test also counted a request twice if that had reserved first, and now counts each once.

That left 9 failures in 480, whose cause a trace of the mailbox showed. The actor had chosen its next request when the earlier ones came and ended their reservations, and it then found none to wait for.
It now checks, under the same lock, that its choice is still the first.
