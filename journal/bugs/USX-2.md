# USX-2. A creation with a longer `ttl` succeeded, and the actor was deleted at its first

## How it showed

A model that tested a new user's work found it.

## Cause

Any expiry was taken to match any `ttl`, so that a retry would pass. The command line printed "Created" for a 200 too.

## Fix

A `ttl` matches only if the expiry is that long after some moment of the actor's life, as after the same creation or `PATCH`. For that to be exact, a `ttl` now counts from the making of the record. The command line says that the actor exists already, and when it will be deleted.

A creation that names no expiry still gets 200, as one that names no limits does.

## Test

    make test TESTS='-run TestACreationSucceedsOnlyWith ./test/clients'

## Cost

A program that repeats a creation with another `ttl` gets 409.
