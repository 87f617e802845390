# OPN-4. An actor that was created privileged could not mount once it was back as it was created

## How it showed

A model that tested the operator's tools found it. It is [OPN-3](OPN-3.md) the other way round.

## Cause

Checkpoint 0, a snapshot and an export took memory that had been warmed without the privilege.

## Fix

They ask `Template.StartOf`, as a start does.

## Test

    go test ./test/containers -run TestEveryCopyOfANewActorHasBootedWithItsOwnPrivilege

## Cost

Such an actor boots after that rewind, as it did at its creation.
