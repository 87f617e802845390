# OPN-7. A rewind to a snapshot from before format 10 gave a rebased actor the wrong template

## How it showed

A model that tested the operator's tools upgraded a cluster, rebased an actor, and rewound it to an old snapshot. That snapshot became its template, though the first still existed.

## Cause

Such a snapshot has no name for its actor's template, and the look-up of an empty name passed for a deleted template.

## Fix

The template is found by the family of the actor's uid.

## Test

    go test ./internal/registry -run TestASnapshotWithNoNameForItsTemplateFindsItAgain

## Cost

Such a rewind reads one small key for each template, a page at a time.
