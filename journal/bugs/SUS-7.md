# SUS-7. With a token for a prefix, MCP's `delete_snapshot` always failed

## How it showed

A model that tested suspected places found it, and that `list_templates` fails too.

## Cause

Both list the templates, which such a token may not.

## Fix

`delete_snapshot` leaves the check to the cluster if it may not list. `list_templates` still fails with such a token: to mend that would widen what the token may see.

## Test

    make test TESTS='-run TestMCPDeletesASnapshot ./test/clients'

What is left is marked in `TestMCPListsTheSnapshotsOfATokenForAPrefix`.

## Cost

None.
