# SDK-8. An endless run that a pause broke off blocked its context for good

## How it showed

A model that tested E2B's SDK found it. A cell looped with a timeout of 5 s, and the sandbox was paused after 2 s. Every later run timed out.

## Cause

Only a router that saw its client leave interrupted a run. After a pause, a fork, a rollback or a router's death, the run went on with nobody behind it, and kept the context's turn.

## Fix

The command of a run is now tied to its stream: the guest agent kills it once no client can follow that, which interrupts the code and keeps its variables.
The agent sees a pause or a fork at its next call, and a rollback at the next run. After a router's death, the next run waits until the stream has had no client for 7 minutes.

## Test

    go test ./internal/agent -run 'TestAPauseOrARollbackKills|TestATiedStream'

## Cost

A run that a pause has broken off is interrupted even if it would have ended by itself.
