# GAT-2. One build could swap another's cached step

## How it showed

A model that read the code suspected it, and another showed it. A stage made a pair of keys, and a later stage copied each. A build with `--no-cache` ran between the two copies.
The first build succeeded, and its template had one key of each pair.

## Cause

A build that runs a step again gives the result the same name. Other builds made their actors and templates by that name, and cached what followed under the old step's id.

## Fix

A build checks the step's id whenever it makes an actor or a template of it. If the step has been replaced or deleted, the build begins again, twice at most, and then replaces no steps itself.
A cached step also says which actor ran it, so a build can tell whether what it finds after a snapshot is its own.

To spare every step in recent use would not do: `--no-cache` just after a build would then leave the old steps in the cache.

## Test

    go test ./test/templates -run TestABuildMixesNoTwoRunsOfAStep

## Cost

One more call for each actor of a build. Two copies in a row from one upload take an actor each.
