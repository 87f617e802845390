# SUS-3. Rebased forks kept deleted templates in the store, and no quota counted them

## How it showed

A model that tested the guards between customers rebased six forks, and deleted their sources, snapshots and templates. The store kept 667 MiB for a tenant whose usage was 29 MiB.

## Cause

A fork held its pin for life, and that lists its template's packs too. Before rebases, that template could not go while the fork lived.

## Fix

The step of a rebase ends the fork's hold. That alone would lose data: a rewind to the rebase's snapshot names the ancestors' packs again, and the snapshot may then be deleted.
So such a rewind gives the fork the snapshot's pin, in place of any earlier one, and counts its bytes. To count the template's bytes and keep the pin would have locked out a tenant with six small actors.

## Test

    go test ./internal/registry -run TestARebasedForkKeepsItsAncestorsPacksOnlyWhileItNamesThem
    go test ./test/backup -run TestARebasedForkComesBackWholeAndLeavesNothingBehind

## Cost

It needs format 11. A fork that has gone back keeps all of that snapshot's checkpoint until its next rebase or rewind. One that was rebased under format 10 keeps its pin until its next rebase.
