# NEW-20. A guest whose server died between two requests was saved just before it exited

## How it showed

The review of [RUN-2](RUN-2.md) closed a guest's port while it had no request, and paused it. The checkpoint was committed. If that guest's pid 1 then exits, it does so at every wake, and only a reboot helps.

## Cause

The node doubted a guest only if it hung up in a request.

## Fix

Before each freeze, and after each cut of a guest that is awake, the node asks the sentry whether the template's port listens (`doubtIfClosed` in `internal/node/doubt.go`, and patch 0171).
A connection would not do, since it would wake the server. If the port was open earlier in the incarnation and is now closed, the guest is doubted as in RUN-2:
it stays awake, and no checkpoint that may hold the death is committed.

This doubt lasts 5 s and not a minute, and comes once for each closing. A guest may close its port on purpose, and must then be saved.

No fix can cover every guest. One that takes longer than the doubt to exit looks, until it does, just like one that lives on. So does one that has decided to exit and still listens.
Each must be saved, and promise 1 forbids going back to an older checkpoint. A reboot is the way out, and keeps its files.

## Test

    go test ./internal/router -run TestAGuestWhoseServerDiedBetweenRequestsIsNotSaved
    go test ./internal/sandbox/gvisor -run TestAPortIsKnownToListenWithNoConnection

The first was marked as a known bug, and demanded only that a pause of one second be refused. It now demands that a guest which exits is not saved, and that one which lives on is,
by a pause and by a fork. Its stand-in has gained the new question.

## Cost

Each freeze, and each cut of a guest that is awake, makes one more call to the sentry. A guest that closes its port on purpose has one checkpoint, pause or fork put off by 5 s.
Actors that still run on an older sandbox build are not checked.

## Review

Real guests closed their port for good, or closed and reopened it with periods from 25 ms to 5 s. Every pause and durable request succeeded within 7 s, and every idle guest fell asleep.
A doubt cannot be renewed without end, because the next one needs the port to be seen open again, and a freeze that sees it open goes ahead. A pause whose `Torpor-Wait` is under 5 s can be refused.
The rewritten test fails without the fix, and is stricter than the first, since it also demands that a guest which lives on is saved. The gVisor test fails on a build without the patch.
