# OPN-1. A rebased E2B sandbox that had `envs` ran its commands in the old template's folder

## How it showed

A model that tested the operator's tools, and one that tried other projects' bug reports ([PBR-7](PBR-7.md)), each rebased such a sandbox. Every command that named no folder then failed.

## Cause

The guest agent began its defaults with its template's folder, and `/init` wrote them all to a file. A rebase keeps that file.

## Fix

The agent keeps the template's folder apart, writes only what it was told, and marks the file so. A rebase takes the folder out of a file that has no mark. The node does that, since the new template's agent may be an old one too.

## Test

    go test ./test/backup -run TestARebasedE2BSandboxHasItsNewTemplatesHostsAndFolder
    go test ./internal/node/instance -run TestARebaseKeepsOnlyAWorkingFolderThatWasAskedFor

## Cost

A `defaultWorkdir` that was sent to an earlier agent does not outlive a rebase. A sandbox that was rebased before the fix needs one more rebase.
