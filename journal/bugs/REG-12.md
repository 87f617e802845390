# REG-12. One node whose clock was days fast erased revocations for the whole cluster

## How it showed

When such a node issued any token, it deleted the notes and the revocations of all the tokens that had expired by its own clock. Routers that started afterwards accepted the revoked tokens.

## Cause

`forgetExpired` deleted a range by one node's clock. Each router also dropped revocations from its own copy by its own clock, and did not read them again once that was set right.

## Fix

A node that issues a token notes its machine and its time in the registry. Tokens are forgotten only by a node on another machine, and only as far as both clocks agree.
A router drops a revocation only once the registry has dropped it. The service clock would not do, since it runs only while there are E2B sandboxes, and has no date.

## Test

    go test ./internal/registry -run 'TestOneFastClockUndoesNoRevocation|TestATokenIsForgottenOnly'
    go test ./internal/auth/token -run TestARouterForgetsNoRevocation

## Cost

A cluster whose tokens are all issued on one machine never forgets an expired token, which takes a few hundred bytes of the registry.
Issuing a token takes one more read. That was not measured.

## Review

The nodes of `torpor up` call themselves different machines, and so do containers on one host, so one fast clock could still agree with itself and erase revocations.
The two notes must now differ in their host's name and their kernel's boot id too. `TestARevocationIsForgottenOnlyWhenTwoMachinesAgree` has both cases, and failed without that.
The reproduction is unchanged, but its client has not joined, and so would forget nothing whatever the clocks say. It is the other test that holds the rule.

One case is left. A router whose clock is more than a day slow takes an expired token even if that was revoked, once the revocation has been forgotten. It takes any other expired token too. This is [NEW-90](NEW-90.md).
Routers could refuse all that expires before the last horizon, but then one jump of a whole cluster's clocks would lock out every token with a `ttl` until that date.
It has since been fixed: no revocation is forgotten, and the two machines now agree only on the notes of tokens.
