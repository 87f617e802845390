# NEW-90. A router whose clock is more than a day slow accepts a revoked token that has expired

It is what [REG-12](REG-12.md) left.

## How it showed

A token was revoked, and expired two days ago. A router whose clock was three days slow refused it at first, and accepted it once another token had been issued.

## Cause

The registry forgot a revocation a day after its token had expired, if two machines agreed on the time. From then on only the router's own clock refused the token.

## Fix

Neither the registry nor a router forgets a revocation any more. That was already so for tokens that never expire, and for a cluster on one machine.
Routers could instead have refused all that expires before the last horizon, but one jump of a whole cluster's clocks would then lock out every token with a `ttl` until that date.

## Test

    go test ./internal/registry -run 'TestARouterWithASlowClock|TestATokenIsForgottenOnly'
    go test ./internal/auth/token -run 'TestARouterForgetsNoRevocation|TestRevocationsOutlast'

The last three replace tests that demanded the forgetting. The rule that two machines must agree is still tested, on the notes of tokens.

## Cost

Each revocation takes about 100 bytes for good, in the registry and on each router. Only an admin can make one.

## Review

A second engineer found that all four tests fail without the fix, and that the rule of two machines is tested as strictly as before.
Only an admin's token can issue or revoke one, so no tenant can fill the registry or a router this way. A revocation replaces a larger note, and a nearly full registry issues no token.
Nothing removes revocations, and after each new one every router has the registry scan them all. What that costs with millions of them was not measured.
