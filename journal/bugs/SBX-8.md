# SBX-8. A limit below what /dev/shm held undid requests, and left an actor that could not wake

## How it showed

A `PATCH` to 200 MiB, of a guest with 300 MiB in `/dev/shm`, answered 200. Pid 1 was killed, and every later request got 503.

## Cause

The node put a limit in force that no kill could meet.

## Fix

The node that holds the actor first asks the sentry how much memory no kill would free. It refuses the change with 409 if that is more than half of the new limit.
Each checkpoint also puts that figure in the actor's record, so that a router can refuse the same change of an actor that is asleep.

## Test

    go test ./test -run 'TestALimitBelowDevShm'

## Cost

To lower a limit takes one more call to the sentry, and so does each checkpoint. The time was not measured.
An actor's record has a new optional part of a few bytes, with the tag 12.

## Review

A second engineer saw that an actor which was asleep still took such a limit, and mended that, also for its forks.
An actor of a warm template or a snapshot is not checked until its first checkpoint, because a template does not record the figure. This is [NEW-92](NEW-92.md).
