# XSE-1. Requests that waited for cut handlers kept a sound actor from a worker

## How it showed

A model that tested the fix of [REA-2](REA-2.md) found it. On a node of one worker, four actors each had a request behind a sleeping handler that `--max-busy` had cut.
A fifth actor's request was refused after 10 s. With the same handlers uncut, it took 10 ms.

## Cause

Such a guest has had no request since its wake. So it kept its worker as one that boots does, for 5 s to 20 s at each turn.

## Fix

It now counts as a guest that has stopped listening ([REQ-6](REQ-6.md)), whose turn is 1 s. The fifth actor's requests then took 3 s.

**What is left.** The guest still keeps its worker for that second while all its tasks are blocked.

## Test

    go test ./internal/node -run TestAGuestWithACutHandlerSharesItsWorker

## Cost

While others want its worker, the handler sleeps between its turns, as before. Those turns are now shorter.
