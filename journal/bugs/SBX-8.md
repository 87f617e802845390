# SBX-8. A limit below what /dev/shm held undid requests, and left an actor that could not wake

## How it showed

A `PATCH` to 200 MiB, of a guest with 300 MiB in `/dev/shm`, answered 200. Pid 1 was killed, and every later request got 503.

## Cause

The node put a limit in force that no kill could meet.

## Fix

The node that holds the actor first asks the sentry how much memory no kill would free. It refuses the change with 409 if that is more than half of the new limit.
An actor that is asleep is not asked. It loses nothing by such a change, but cannot wake until an admin has raised the limit again.

## Test

    go test ./test -run 'TestALimitBelowDevShmLosesNothing'

## Cost

To lower a limit takes one more call to the sentry.
