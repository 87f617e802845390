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

## Review

A second engineer tried to have a dying guest saved on a real cluster, with a checkpoint due every second. Servers died under a shell that exited 4 s later, after no, three and nine broken answers.
Each guest came back sound. So the cases of RUN-2 still hold, since a closed port never lets a cut be committed, and the second after the cut is counted as in [NEW-182](NEW-182.md).

One guest was saved as it died, in one trial, and that is a further cost. It broke off seven streams, 0.6 s apart, with its port open, and then exited.
A durable request was answered meanwhile, and the guest exited again after its next wake. By our reading, the old code would have put that save off for up to 6 s, and so past its exit.
Until it exits, such a guest looks just like the one of this bug, whose save is promised. One that hangs up once, and keeps its port open for over a second, was saved before this fix too.

One lead is from reading alone. A reboot ends a doubt, so a cut that was withheld is committed just before the reboot's own checkpoint. If the node dies between the two, the reboot must be repeated.
