# KB-61. A slow guest that closes its port is doubted for longer than a pause waits (open)

## How it showed

The review of [NEW-182](NEW-182.md) worked it out. In a test of the doubt on fake time, a guest with a tenth of a processor was still doubted after the default wait of 10 s. No real pause was tried.

## Cause

A doubt lasts for 5 s of the guest's own time, since a guest that is dying looks the same until it has exited.

## Fix

None was built. A doubt by the clock saved dying guests, in NEW-182, and that loses their memory. The refused pause loses nothing, and succeeds with a longer `Torpor-Wait`.
A guest with very short timers could be believed sooner if the sentry counted its idle time. That needs a new sandbox build.

## Test

    go test ./internal/node -run TestASlowGuestsClosedPortIsBelievedWithinTheDefaultWait -v

## Cost

None.
