# KD-60. A rewind's pin could leak

## How it showed

It was known from the design. If a router died between pinning a snapshot and sending the rewind, those packs stayed until the actor's next rollback.

## Cause

Nothing else could prove that the rewind would never be committed.

## Fix

The commit is now conditional on the key of the hold. So the collector may remove that key, and does after an hour, once no node holds the actor.

## Test

    go test ./internal/registry -run TestTheHoldOfARewindThatNeverBeganRunsOut

## Cost

One more read for each rewind. One that reaches its node over an hour late, after its snapshot was deleted, ends as a crash would.
