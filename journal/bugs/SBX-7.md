# SBX-7. A timerfd that was in flight at a save woke dead

## How it showed

It never fired after a restore, and to close it made the sentry panic.

## Cause

gVisor found timerfds through the tasks' tables of descriptors. One in a socket's queue was never paused, so it was never resumed.

## Fix

Patch 0161 keeps a set of all timerfds, and pauses, resumes and reads those.

## Test

    go test ./test -run 'TestATimerInFlight'

## Cost

Not measured.

## Review

A second engineer read the patch, reran its tests under load, and ran stress-ng's `timerfd` with sleeps. They held.
