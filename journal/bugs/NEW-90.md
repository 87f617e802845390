# NEW-90. A router whose clock is more than a day slow accepts a revoked token that has expired

This bug is open. It is what [REG-12](REG-12.md) left.

## How it showed

A token was revoked, and expired two days ago. A router whose clock was three days slow refused it at first, and accepted it once another token had been issued.

## Cause

The registry forgets a revocation a day after its token has expired, if two machines agree on the time. From then on only the router's own clock refuses the token.

## Fix

None has been tried. Routers could refuse all that expires before the last horizon, but one jump of a whole cluster's clocks would then lock out every token with a `ttl` until that date.

## Test

    KNOWN_BUGS=fail go test ./internal/registry -run TestARouterWithASlowClockRefusesARevokedToken

## Cost

None.
