# LIB-8. A retrying client gave up if its link was cut in a TLS handshake

## How it showed

A model that tested the clients found it. The call failed at once with `unexpected EOF`, and no other router was tried.

## Cause

The client took the end of a connection for a passing failure only if it came between two TLS records.

## Fix

It now does so for an end in the middle of a record too.

## Test

    go test ./client -run TestARetryingClientGoesRoundAHandshakeThatIsCut

## Cost

None.
