# TEN-28. The event of a rewind had no labels and no expiry

## How it showed

A model that tested tenants found it. A webhook got `actor.rewound` without either.

## Cause

Every step was announced with no labels.

## Fix

The step of a rewind reads them, together with the timers.

## Test

    go test ./internal/registry -run TestARewindsEventHasLabels

## Cost

None beyond that of [KD-55](KD-55.md).
