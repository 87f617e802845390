# SDK-3. A token that was made for a long id did not open its sandbox

## How it showed

A model that tested the clients found it. `token create --actor SANDBOXID` succeeded over HTTPS, and its token got 403.

## Cause

A long id was shortened only in a call's path.

## Fix

It is also shortened in a token's `actor`, a secret's `owner`, and a list's `prefix`.

## Test

    go test ./test/front -run TestALongIDNamesItsSandboxInEveryPlace

## Cost

None.
