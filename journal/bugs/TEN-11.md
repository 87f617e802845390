# TEN-11. `unused_for` listed actors that had just answered

## How it showed

A model that tested tenants found it. An old sleeper answered, gave its worker to another actor, and was listed as unused until its next checkpoint.

## Cause

The filter took `asleep` to mean saved, and `last_use` is stored only with a checkpoint.

## Fix

An actor that a node holds, and whose epoch is beyond its checkpoint, is left out. Actors that have never run are still listed by their age, which the documents now say.

## Test

    go test ./internal/gateway/api -run TestAnActorWithUnsavedWorkIsNotUnused

## Cost

None.
