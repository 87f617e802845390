# RCR-2. The repeat of a request that a crash had undone in part got `already_ran`

## How it showed

A model that tested a record of clients against the promises found it. A stream did 20 steps, and its node was killed after 11. The guest had 2, and only the `GET` said so.

## Cause

The repeat looked only at the ledger's `Undone`, which a stream does not have.

## Fix

`actor.Record.Fate` gives the verdict, from the list that a `GET` shows. A stream that a reboot cuts off is listed too, and so is one that a pause has cut off, if that checkpoint's memory is then lost. [The fate of a request](../fate-of-a-request.md) has the design.

## Test

    go test ./internal/router -run TestAStreamHasRunInPart

## Cost

The repeat of a stream reads the registry, if the actor has pages of earlier ranges.
