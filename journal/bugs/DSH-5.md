# DSH-5. A token that may only read never sees an outage of the registry (open)

## How it showed

A model that tested the dashboard found it. With two of three members dead, the page said "Unreachable", and advised another router.

## Cause

The router refuses the token, since it cannot ask the registry whether that has been revoked.

## Fix

None yet.

## Test

    HEAVY_KNOWN_BUGS=1 KNOWN_BUGS=fail make test TESTS='-run TestATokenThatMayOnlyReadSeesAnOutage ./test/knownissues'
