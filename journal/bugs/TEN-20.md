# TEN-20. A `PATCH` ignored `"expires": null`

## How it showed

A model that tested tenants found this. The call got 200, and the actor was deleted at its old expiry.

## Cause

A null and a missing field decoded alike. So did a token's empty `ttl`, which gave a token that never expired.

## Fix

A `PATCH` of an actor refuses any field that is null, and says how to end an expiry. A token's empty `ttl` is refused. To take null for "never" would silently end the expiry for a program that writes null for "unchanged".

## Test

    make test TESTS='-run TestAPatchIgnoresNothing ./test/front'

## Cost

A program that sends null for the fields that are to stay must leave them out.
