# STR-6. A restored actor never went cold again, and yet needed the bucket to wake

## How it showed

A model that tested the store found it. After a restore, an actor that had been cold stayed in the store, and got 503 while the bucket was away.

## Cause

Its packs keep their cold names in the new store, and both reads and moves judged a pack by its name. Its record also kept the stage `InBucket`.

## Fix

The record of the bucket's folder has the first fence of the generation in which it was made. A pack with a lower fence came from a backup, so it is read from the store, and a move takes it for hot. A restore lowers the stage.
A cluster that an older release restored stays as it was, until each such actor has woken. An imported actor's first pages still stay in the store, as those of any template do.

## Test

    sudo go test ./test/cold -run GoesColdAgain && go test ./internal/storage/cold -run FromABackup

## Cost

Each move makes one more read of the registry.
