# PUB-14. `ADD root.tar /` failed for any usual root file system

A model that tested the builds found it.

## How it showed

The step failed to set the owner of `/sys`.

## Cause

A copy wrote to the sandbox's own mounts.

## Fix

It leaves out what would go under `/proc`, `/sys` and `/dev`.

## Test

    go test ./test/templates -run TestATarMayHaveTheSandboxsOwnFolders

## Cost

None.
