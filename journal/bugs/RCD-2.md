# RCD-2. An expiry that had been ended still paused its actor

## How it showed

A model that recorded clients under faults found it. After a rebuild, `"ttl": "never"` got 200, and the actor was paused in the middle of a hold at its old expiry.

## Cause

A rebuild takes the expiry away and turns its timer into a pause. A change looked at the timer only if the expiry changed.

## Fix

A change that leaves no expiry also removes that timer.

## Test

    go test ./internal/registry -run TestARebuildThatAcceptsALossTakesAnExpiryAway

## Cost

None.
