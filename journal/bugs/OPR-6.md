# OPR-6. A backup that lacked a part of its sandbox build was called whole

## How it showed

It is also PUB-1. Two models that tested the operator's tools and the documents found it. With one file of a build gone, `check` and `restore` exited with 0, and no restored actor woke on a later release.

## Cause

The commands read whatever objects of builds were listed. Nothing said which there should be.

## Fix

Each checkpoint of a backup names its build. `create`, `check`, `restore` and `prune` look for a whole copy of each, and name the actors and snapshots that lack one. `create` first mends the build from the cluster. A growth moves all that the store has, so it loses nothing that was there.

## Test

    go test ./test/backup -run TestDamageInADestinationIsNamedAndMended

## Cost

A backup of a cluster whose store lacks a build waits 10 s for it, and then exits with 1.
