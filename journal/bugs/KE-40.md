# KE-40. A router read the registry for calls to held actors

## How it showed

A model that audited the changes to the tests saw that `TestNoRouterReadsTheRegistryForACallToAHeldActor` had been told to doubt no holding for an hour. The product doubted one after 5 s, which broke promise 316. It is also KE-20.

## Cause

[A change for speed](../wake-reads.md) read the record beside the try of any old holding, in case the actor had left its node.

## Fix

The record is read only once the holding has failed. The read ahead, and the age of a holding, are gone.
Two tests that demanded that read now demand one read for a wake after a stale holding, and none for an idle actor that is still held. The second fails without the fix.

## Test

    go test ./internal/router -run 'NoRecordIsRead|NoRouterReads|AfterAStaleHolding'

## Cost

A wake of an actor that has left its node makes its stale try and its read in turn. By the earlier figures from 16 machines, that adds about 5 ms to 84% of the wakes from packs. It was not measured again.
In that traffic, 42% of the other requests are spared a read.
