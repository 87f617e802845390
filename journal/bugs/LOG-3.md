# LOG-3. Hundreds of concurrent responses that name a timer stop their actor for minutes

## How it showed

A model that tested the core protocol had a guest answer 900 long polls at once, and each answer moved one timer.
The actor was still unsaved 155 s later, took no request, and could not be deleted. That breaks promises 11, 14, 139 and 312.

## Cause

All of an actor's timers are under one key. Each response swapped that by itself, and all but one failed in each round.
So n responses cost about n²/2 transactions, and no cut begins until they are done.

## Fix

The one writer of [LOG-1](LOG-1.md) takes all that waits in one round. A round has at most three writes: for the timers that go after a checkpoint,
for calls that got no answer, and for responses. A response that asks for too many timers is still refused by itself.

On a cluster whose nodes have no log, each delivery rewrites the record, on which these writes are conditional.
By reading, a steady flow of deliveries can then put a round off until the next cut is due, which stops deliveries. That is as it was.

## Test

    go test ./internal/router -run TestResponsesThatComeTogetherDoNotContendForTheTimers

## Cost

A response may wait for the round in progress before its own begins.
