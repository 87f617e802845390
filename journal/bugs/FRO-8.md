# FRO-8. The clients hung on a router that had become unreachable

## How it showed

A model that tested fronts and proxies found it. A tool of `torpor mcp` had no answer after 75 s, though another router was well.

## Cause

It is the mistake of [FRO-4](FRO-4.md), which all three clients had.

## Fix

A probe that finds the host or its network unreachable shows silence.

## Test

    go test ./client -run TestARouterIsSilentIfItIsUnreachable
    make test TESTS='-run TakesAnUnreachableRouterForSilent ./test/clients'

## Cost

None.
