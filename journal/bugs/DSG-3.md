# DSG-3. A rebase that waited for a missing cold pack locked its actor

A model that reviewed the design suspected it, and a model that tested the operator's tools showed it.

## How it showed

The bucket had lost a pack of the kept files. The rebase got 504, and every later request and reboot was refused.

## Cause

The copy had no deadline, and only the actor's goroutine could end a rebase.

## Fix

The copy ends after a minute with no progress, or after 10 s once its client has gone. To end it as soon as the client goes would let one short stall undo a large rebase at each try.
A rebase that has not halted anything is given up by its request's own goroutine, so a reboot gets in even if the actor's goroutine is stuck in a freeze. No test has that second way.

## Test

    go test ./internal/router -run TestARebaseThatStallsLetsItsActorGo

## Cost

A rebase does not outwait a store that is away for over a minute.
