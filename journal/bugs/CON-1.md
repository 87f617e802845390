# CON-1. The Go client of the guest agent hid rollbacks

## How it showed

A model that tested the clients found this. A file was written, its node died, and the next `Run` read the old contents with no error.

## Cause

Most calls begin by reading the actor's present count of rollbacks, and then expect that. The retrying client took it for its caller's choice, and replaced the count that it had remembered.

## Fix

They read the count with `Client.Rollbacks`, which a retrying client refuses once after each rollback. A refusal of the remembered count uses up that notice whoever named the count, so a crash during a call is not told twice. `torpor actor forward` gains this too.
A client from `client.New` alone remembers nothing, as its documents say.

## Test

    go test ./client/agent -run TestARetryingClientIsToldOnceOfEachRollback

## Cost

None.
