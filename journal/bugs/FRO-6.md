# FRO-6. Behind nginx, a `runCode` that was cut succeeded with a part of its output

## How it showed

A model that tested fronts and proxies found it. nginx speaks HTTP/1.0 to a router by default. A run of 40 rows that a pause or a crash cut gave 8 or 10, and no error.

## Cause

Such an answer has neither a length nor chunks, and E2B's API broke it off with a clean close.

## Fix

Each call of E2B's API in HTTP/1.0 ends in a reset unless its handler returns.

If the router has TLS, nginx takes even a reset for a clean end, so there it needs `proxy_http_version 1.1`.

## Test

    make test TESTS='-run TestACutAnswerOfE2BsAPI ./test/clients'

## Cost

None.
