# NEW-314. A guest that often breaks answers off is saved late

## How it showed

The tester of the core found it. With a bound of 10 s, such a guest's other requests were in no checkpoint for 15 to 20 s, and once for 31 s. That breaks promise 11.

## Cause

It is a cost of the fix of [RUN-2](RUN-2.md). Each broken body starts or extends a doubt of the guest, and no checkpoint was cut or committed during one.

## Fix

A checkpoint that is due, or that a client waits for, is now cut during a doubt too (`WantsCut` in `internal/policy/lifecycle/decide.go`).
Its commit waits until the guest has lived for a second after the cut and its port accepts, or until the doubt ends (`probe` in `internal/node/doubt.go`).
That is the same evidence that ends a doubt. Later hang-ups do not put it off, because a server that listens then was not dead at the cut.

Such a checkpoint is not marked as busy for the doubt alone, or a crash after it would count as a rollback that lost nothing.

## Test

    go test ./test/scripts -run TestAnswersThatAreBrokenOffDelayNoSave
    go test ./internal/router -run TestAGuestThatKeepsHangingUpIsSavedMeanwhile

## Cost

A save of a doubted guest takes at least a second of its life. A guest that really is dying may be cut and uploaded once in vain, and one that lives on sees one more empty connection for each such save.
