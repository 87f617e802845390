# LOG-4. A busy actor starved its own deletion

## How it showed

A model that tested the core protocol found it. On a cluster whose nodes have no log, a DELETE took seconds or got 504, while the actor went on serving.

## Cause

Each delivery rewrites the record there, and the deletion is conditional on the record's revision. The holder's own writes of timers could starve in the same way. The only other such write is that of the cold tier, for an actor that sleeps.

## Fix

Such a write that loses a second race leaves a key, in the same transaction. Each step of the actor is conditional on its absence, and waits for it to go. After a second the step removes it, since the writer may have died.
To fence the actor first would have rolled it back if the deletion then failed.

## Test

    go test ./internal/registry -run TestABusyActorStarvesNoOtherWrite

## Cost

Each step has one more condition. A writer that dies or gives up at that point holds its actor up for a second.
