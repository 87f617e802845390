# USE-2. A new `Session` hid a rollback from its retrying client

## How it showed

A model that tested the clients found it. With a session for each job, no call was refused after a crash had undone two writes.

## Cause

A session began at the actor's present count, and its first answer then replaced the count that the client remembered.

## Fix

A session begins at its client's count if that is lower. Its first call then gives a `RollbackError`, whose `Lost` has all that the actor has ever lost.

## Test

    go test ./client -run TestANewSessionReports

## Cost

None.
