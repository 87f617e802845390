# NEW-12. A header such as `X-Environment: production` broke off every answer that had that word

## How it showed

The node listed `production` among the secrets of a request, for a rule that E2B's API had been given in the clear.

## Cause

The fix of [SEC-3](SEC-3.md) took every such value for a key, unless its header was on a list.

## Fix

A value of up to four plain words is no key. Any value is one if its header's name speaks of a credential, as `X-Key-Id` does.

## Test

    go test ./internal/auth/vault -run TestEachFormOfASecret

## Cost

A key of plain words, given in the clear under a name that does not suggest one, is not looked for. One that is stored as a secret always is.
