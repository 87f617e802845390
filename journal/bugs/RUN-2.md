# RUN-2. A guest that was slow to exit was saved while it died

## How it showed

A server died in a request, and the shell that had started it exited 2 s later. A pause came meanwhile. From then on the actor crashed at every wake, and only a reboot helped.

## Cause

After a hang-up the node waited for a second, and asked only whether pid 1 was exiting. Under a shell or the agent, pid 1 is not the server.

## Fix

A guest that hangs up in a request is doubted (`internal/node/doubt.go`). It stays awake, and no checkpoint is cut, until that port or the template's accepts a connection, or a minute has passed.
A pause waits meanwhile, and is refused with the cause if its wait ends first.

A server that dies between two requests is [NEW-20](NEW-20.md). The node believes a guest that has lived on for a minute. Such a guest can still be saved just before it exits.

## Test

    go test ./test/scripts -run 'TestADyingGuestIsNotSaved|TestAGuestThatDiesVerySlowlyIsNotSaved'
    go test ./internal/router -run TestAGuestThatHungUpIsSavedOnlyOnceItListensAgain

The scripts' guests take 2 s and 20 s to exit. The planted bug is `dying-guest-is-saved`.

## Cost

A guest that hangs up and lives on is not saved for a second, and sees one empty connection. One that has stopped listening for good delays its checkpoints, a drain or a shutdown by up to a minute.

## Review

A second engineer broke it in two ways, and mended both. A cut that was being uploaded when a stream in it broke was still committed. Its commit now waits for the end of the doubt.
And a guest that hung up on another port could be neither saved nor paused for a minute if the template's port was closed, though the server that hung up still listened.
A server that dies between two requests was still not noticed, which is [NEW-20](NEW-20.md).

    go test ./internal/router -run 'TestACutIsNotCommittedOnceAStreamInItHasBroken|TestAGuestThatHungUpOnAnotherPortIsSavedIfThatPortListens'

A third engineer read the changes to `deafened` and to `dying-guest-is-saved`. Both are as strict as before.
The old test calls only the template's port, which still refuses, and the planted bug still turns the same condition into `true`.
