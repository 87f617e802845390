# OPN-3. A tenant that was never allowed the privilege got a guest that had booted with it

## How it showed

A model that tested the operator's tools made an unprivileged actor of a warm, privileged template. Its checkpoint 0, and the actors of a snapshot from before its first request, could send on the raw socket that the template's boot had opened.

## Cause

Only a node's start compared the actor's privilege with its template's. A snapshot paired the template's memory with the actor's own limits, so the two looked equal. Checkpoint 0 and an export took that memory too.

## Fix

`Template.StartOf` says what an actor with no head starts from. A start, a snapshot, an export and a rewind all ask it. A snapshot of such an actor that format 10 has stored cannot be judged, so it gives only its files.

A tenant that had lost the privilege also got 403 for a rebase onto a plain template, for the sake of the way back. That snapshot is now made. Nobody can run it with the privilege.

## Test

    go test ./test/containers -run TestEveryCopyOfANewActorHasBootedWithItsOwnPrivilege
    go test ./internal/registry -run 'TestASnapshotHasWarmMemoryOnlyIf|TestARebaseTakesAnActorOffAPrivilege'

## Cost

The actors of those older snapshots boot, and lose only a warm start. A guest that has already run from such memory keeps it until its reboot, since no checkpoint says how it booted.
