# DSG-6. A refused rewind had undone answered requests

A model that reviewed the design suspected it, and a model that tested the operator's tools showed it.

## How it showed

An actor was rewound across a rebase, and its old template was deleted during the proof. The rewind got 409, and the last answered write was gone.

## Cause

The plan pinned the snapshot, but not the template. The commit checked that, after the guest had been killed.

## Fix

The plan also writes a key among the template's users, in the same transaction. A deletion gets 409 while that rewind can still be committed, and otherwise removes the key.
The key lies in the range that format 10 already compares, so an older process refuses the deletion too.

To let the commit fall back on the snapshot as the template was not enough, since the snapshot may be deleted at any time too.

## Test

    go test ./internal/registry -run TestARewindKeepsTheTemplateThatItNeeds

## Cost

If a router dies in the middle of such a rewind, the template cannot be deleted for up to an hour.
