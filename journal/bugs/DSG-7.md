# DSG-7. A rebased E2B sandbox still reached its old template's hosts

## How it showed

A model that reviewed the design suspected it, and one that tested the operator's tools showed it. A sandbox with one unrelated `denyOut` was rebased onto a template that allows no host, and reached the old one's.

## Cause

The filter and the rules were stored with copies of the template's lists, as the actor's own limits.

## Fix

They are stored with [a reference to the template](../own-limits.md). A wake puts that in the place of a copy that format 10 has stored, and every change of template begins with a wake.

## Test

    go test ./test/backup -run TestARebasedE2BSandboxHasItsNewTemplatesHostsAndFolder
    go test ./internal/actor -run TestASandboxsFilterAndRulesLieOverAnyTemplate

## Cost

It needs format 11, and until then such a sandbox gets no other template. One that was rebased under format 10 keeps its copies, since it no longer has the template to compare them with.
If an admin gives a sandbox that has a filter exactly its first template's list, that is taken for a copy too.
