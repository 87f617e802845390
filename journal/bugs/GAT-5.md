# GAT-5. Over 16 keys that take turns on a sandbox are told of its rollback at each connect

## How it showed

A model that read the code listed it, and a unit test showed it. It needs keys from before the crash, and an earlier client that never calls again.

## Cause

A sandbox's record, which every call reads, remembers the last 16 keys that were told.

## Fix

Each key that has been told also gets a row of the registry, which goes with the sandbox. A connect reads it only if the record's 16 entries are full and lack the key.
A larger bound would only move the bug, and a filter that guesses would hide a rollback from some key.

## Test

    go test ./internal/gateway/e2b -run TestManyKeysThatTakeTurnsAreEachToldOnce

## Cost

One small write for each key and rollback. A key that is only in such a row is also told once of a reboot that another asked for.
