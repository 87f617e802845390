# NEW-182. On a swamped machine, a guest whose server has died outlasts its doubt, and is saved as it dies

## How it showed

The check of the promises broke `every-actor-wakes-from-the-store`, and so promises 19 and 60, with seed 80101 at a load of about 400.
A guest ran `python3 /guest.py; sleep 2; exit 1`. Its server exited between two requests, and a pause came 0.7 s later. The pause was answered after 5.4 s.
From then on the guest exited at every wake, and no request was delivered. Only a reboot would have helped, which gives up its memory.

## Cause

The fix of [NEW-20](NEW-20.md) doubts such a guest for 5 s of wall time (`outlived` in `internal/node/doubt.go`). The pause's 5.4 s show that the doubt began and ran out.
The guest needs only 2 s, so it was kept from running for much of that time. The record does not show whether it lacked a worker or the host's processors.
The doubt leaves out only the time in which a guest is kept out of RAM.

## Fix

It is open, and no fix has been tried. The doubt could leave out all time in which the guest was runnable and did not run, and not end while it is runnable.
Or it could last a minute, as it does after a hang-up. A guest that closes its port on purpose would then have one pause or save put off for that long.

## Test

    KNOWN_BUGS=fail go test ./internal/router -run TestAStarvedGuestWhoseServerDiedIsNotSaved

Its stand-in only exits late. A fix that counts runnable time must have it say that it is runnable, too.

## Cost

None so far.
