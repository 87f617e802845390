# KD-59. After a move, an actor whose detached command had ended stayed awake

## How it showed

A model that read [the design](../detached-jobs.md) listed it, and another showed it. It was still awake 37 s after its command had ended, and would have been until `--max-busy`.

## Cause

The hold moved with the actor, but not its reason, so the new node did not ask the guest agent for the command's end.

## Fix

The record keeps the hold for jobs apart from the one that the guest has asked for, and the new node follows the jobs.

## Test

    go test ./test/agent -run TestAMovedActorSleepsOnceItsJobHasEnded

## Cost

Format 8 adds part 21 to a record. A record without it means what it did.
