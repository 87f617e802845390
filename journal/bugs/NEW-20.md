# NEW-20. A guest whose server dies between two requests can be saved just before it exits

## How it showed

The review of [RUN-2](RUN-2.md) closed a guest's port while it had no request, and paused it. The checkpoint was committed. If that guest's pid 1 then exits, it does so at every wake, and only a reboot helps.

## Cause

The node doubts a guest only if it hangs up in a request.

## Fix

This is open, and no fix was tried. The node could try the port before each cut, but it cannot tell such a guest from one that has closed its port on purpose.
That one must be saved in the time of promise 1, and promise 1 also forbids going back to an older checkpoint.

## Test

    KNOWN_BUGS=fail go test ./internal/router -run TestAGuestWhoseServerDiedBetweenRequestsIsNotSaved

## Cost

None, since nothing has changed.
