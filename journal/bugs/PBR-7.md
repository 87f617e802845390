# PBR-7. After a rebase, an E2B sandbox with `envs` kept its old template's working folder

## How it showed

A model that tried other projects' bug reports found it. It is the same bug as [OPN-1](OPN-1.md).

## Cause

The guest agent stored its template's folder with what `/init` had told it.

## Fix

The agent stores only what it was told, and a rebase mends older files.

## Test

    go test ./test/backup -run TestARebasedE2BSandboxHasItsNewTemplatesHostsAndFolder

## Cost

See [OPN-1](OPN-1.md).
