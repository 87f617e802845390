# DSG-10. A rebase with a known key and other paths was told that it was done

A model that reviewed the design suspected it, and a model that tested the operator's tools showed it.

## How it showed

A rebase kept too little, and was rewound. It was sent again with its key and one more path. It got 200, and the actor stayed on its old template.

## Cause

The stored key was a hash of the id and the template. A reboot's left out `rescue`.

## Fix

A key now has 44 bits of the id and 19 of the whole request, for reboots, rescues, rebases and rewinds alike. So one read of a range finds the same id with another request, which gets `key_reused`.
The record needs no new field, and a plain reboot's key is as it was. The earlier keys are still looked for, and are written until the cluster has format 11.

The repeat of E2B's `createSnapshot`, which the review also names, is unchanged.

## Test

    go test ./internal/registry -run TestARebootsIDServesOneRequest

`TestARebaseHappensOnceWhereverItsNodeDies` sends the same key with other paths.

## Cost

One more read for a rebase or a rewind. A program that used one key for several such calls must give each its own.
