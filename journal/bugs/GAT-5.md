# GAT-5. Over 16 keys that take turns on a sandbox are told of its rollback at each connect

## How it showed

A model that read the code listed it, and a unit test shows it. It needs keys from before the crash, and an earlier client that never calls again.

## Cause

A sandbox's record, which every call reads, remembers the last 16 keys that were told.

## Fix

**It is open.** A record of bounded size cannot say exactly which of any number of keys have been told, so a larger bound only moves the bug. A filter that guesses would hide a rollback from some key, which is worse.
A row of the registry for each key and sandbox would be exact. That is a new kind of stored data, and has not been built. Keys that are issued after the crash share one entry, so a change of keys ends it.

## Test

    KNOWN_BUGS=fail go test ./internal/gateway/e2b -run TestManyKeysThatTakeTurnsAreEachToldOnce

## Cost

None.
