# LEA-5. An empty prefix listed every actor

## How it showed

A model that followed up the leads found it. `torpor actor list --prefix "$UNSET"` listed everything, where each other empty filter is refused.

## Cause

The prefix was missing from the list of filters that may not be empty.

## Fix

The command line refuses it. `GET /v1/actors?prefix=` still lists every actor, which is the right answer: the manual and `openapi.yaml` have always said that it keeps the ids that begin so.
Every id does begin with the empty text, and every released Go client sends `prefix=` in `Actors`. To refuse that would break programs that follow the documents.

## Test

    go test ./cmd/torpor
    go test ./test/front -run TestFiltersFindActorsByTheirLabels

A marked test had demanded that the API refuse it, which was wrong. The second test has taken its place: it demands the documented answer, and the refusal of each other empty filter.

## Cost

None.

## Review

A model that did not write the change read it, and agrees. No promise has the API refuse an empty prefix, and `ActorsWithPrefix` does send one.
The new test demands the opposite of the marked one on that point, and keeps all four refusals of its control. `cmd/torpor` still tests the refusal of `--prefix ""`.
