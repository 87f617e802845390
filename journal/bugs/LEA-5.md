# LEA-5. An empty prefix listed every actor

## How it showed

A model that followed up the leads found it. `torpor actor list --prefix "$UNSET"` listed everything, where each other empty filter is refused.

## Cause

The prefix was missing from the list of filters that may not be empty.

## Fix

The command line refuses it. `GET /v1/actors?prefix=` still lists every actor, and so this stays a known issue.
Every id does begin with the empty text, and every released Go client sends `prefix=` in `Actors`. To refuse that would break programs that follow the documents.

## Test

    go test ./cmd/torpor

## Cost

None.
