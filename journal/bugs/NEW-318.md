# NEW-318. After a failed save, some of the last 64 answers were no longer replayed

## How it showed

The tester of the core found it. Twenty durable requests came while the store was away. Repeats of 20 earlier requests then got `already_ran`, though all were among the last 64. That breaks promise 44.

## Cause

A durable answer whose own checkpoint fails is kept again, with the checkpoint that took its place. That used a second of the 64 slots.

## Fix

A second answer to a request takes the first's slot.

## Test

    go test ./internal/storage/checkpoint -run TestAnAnswerThatIsKeptTwiceTakesOneSlot

## Cost

None.

## Review

On a deployed cluster, 44 requests were answered, and 20 durable ones came while two store servers were dead. All 64 were then replayed, also after a sleep and a kill of the node.
The durable ones named the checkpoint that their first answers had.
