# TEN-22. A tenant passed its limit on disk with a template made from a shared one

A model that tested the tenants found it.

## How it showed

Under a limit of 256 MiB, a template with `from` and no `disk` got its parent's 16 GiB.

## Cause

The limit was checked before the parent's disk was filled in.

## Fix

It is filled in first. If the parent is then replaced by a larger one, the call is refused, since a disk can only grow.

## Test

    go test ./test/front -run TestATemplateInheritsNoDiskBeyondItsTenantsLimit

## Cost

Such a call reads the registry once more.
