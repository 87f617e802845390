# OPT-3. A retired build was deleted from the store although a rewind needed it

## How it showed

A model that tested the operator's tools made a snapshot of a new actor of a warm template, before its first request. After a change of the sandbox build and `build retire --reboot`, the old build left the store.
A rewind to the snapshot got 409, also after `build unretire`.

## Cause

The collector counted only the snapshots whose new actors need the build. Those of this one boot its files, but a rewind restores its memory.

## Fix

Any snapshot keeps its build, unless it is a step of the build cache.

The rewind could instead give up that memory, as one to checkpoint 0 does. That was not done, because a snapshot of an imported actor from before format 7 looks the same, and would lose its memory unasked.
So such a rewind still takes the actor to the old build. `store check` and a backup do not count that build as needed, though a backup copies it.

## Test

    go test ./internal/service/gc -run TestASnapshotOfAnActorThatHasNeverRunKeepsItsBuild

## Cost

A retired build stays in the store until such a snapshot is deleted.

## Review

Another model ran the script again. The build stayed in the store, and the rewind worked after `build unretire`.
The export of an actor that has never run still names the retired build, so its import is refused without `--memory=false`.
