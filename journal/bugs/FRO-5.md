# FRO-5. A front with TLS ended a broken answer cleanly for a client of HTTP/1.0

## How it showed

A model that tested fronts and proxies found it. `curl --http1.0` ended with 0 after 5 of 100 lines.

## Cause

The front asked for a reset at the close, but TLS announced a clean close before it.

## Fix

The listener closes the socket first whenever a close is to be a reset. The callers' own resets for that are gone. That of an export also kept [CLT-2](CLT-2.md)'s byte from its client.

## Test

    go test ./internal/gateway/listener -run TestACloseThatIsToBeAReset

## Cost

None.
