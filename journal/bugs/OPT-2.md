# OPT-2. After a restore that lowered the count of rollbacks, `Undid` said that an undone request stood

## How it showed

A model that tested the operator's tools restored a cluster, rebuilt it, made a durable call through a `Session`, and restored the same backup again.
After `AcceptPutBack`, the session's `RollbackError` had no restores, and `Undid` was false for that call.

## Cause

A session kept only the restores whose `NextSeq` was above the count that it knew. After a fall there is none, so the branch of `Undid` for a fall could not be reached.

## Fix

If the count has fallen, the error has the actor's latest restore.

## Test

    go test ./client -run TestASessionNamesWhatARestoreUndidAlsoIfTheCountHasFallen

## Cost

None.

## Review

Another model ran the script again on a real cluster. The error named the restore, and `Undid` was true.
