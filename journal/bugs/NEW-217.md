# NEW-217. A guest that went to sleep right after its first request was never measured

## How it showed

On a busy machine, `TestAnActorThatCannotBeSavedTakesNoMoreRequests` failed in about two runs of a hundred. A new actor of 1 MiB waited for a minute beside a free worker and enough RAM.
The scheduler still expected it to take 128 MiB, which is its guess for a template that it has never seen run.

## Cause

A node learned an actor's size only from a report that showed the guest running, with its request answered. If the guest was frozen before the next report, there was no such report.

## Fix

The report of a frozen guest also counts, if the guest has had a request, has not been lowered, and has no known size yet.

## Test

    go test ./internal/node -run TestAGuestThatSleepsRightAfterItsFirstRequestIsMeasured

## Cost

It costs nothing.

## Review

It was read, and not run again. The report counts only for a guest that has answered and is whole in RAM. No fault was found.
