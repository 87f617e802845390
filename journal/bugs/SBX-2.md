# SBX-2. A restore of thousands of processes was taken to have hung

## How it showed

An actor with 2,500 processes or more was saved, and then every request got 503 with `needs_reboot`.

## Cause

`watchRestore` added up every check at which the sentry was asleep, and killed it at 30. The sentry sleeps while it starts each host process.
The limits of 20 s of processor time and of 30 s for a start did not look at progress either.

## Fix

All three limits now count from the last time that the sandbox grew, in processes or in memory. Both are bounded, so a restore still cannot go on for ever.
A sentry that is asleep has also not hung while the sandbox's other processes use processor time.

## Test

    go test ./test -run 'TestThousandsOfProcessesWake'
    go test ./internal/sandbox/gvisor -run TestARestoreHangs
    go test ./internal/support/wait

## Cost

A restore that hangs may be found a second later. One that works may hold its worker for more than 30 s.

## Review

A second engineer read the watch, and woke 3,500 processes on a machine with a load of over 400. It held.
Only a save's compaction asks for its context's deadline, so no code of ours misses the one that `wait.WithPatience` lacks.
