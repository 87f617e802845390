# SEC-8. An answer with many headers held 3.5 MiB, and counted as 32 KiB

## How it showed

515 streams with 9,000 empty headers each took a node to 2 GiB.

## Cause

A head's bytes were bounded, but not its fields, and it was charged to nobody.

## Fix

The node refuses an answer with more than 500 headers. The router charges the token for what a head holds beyond 24 KiB.

## Test

`go test ./test/hostile -run TestAGuestsHeadersCannotFillTheNode`, and `go test ./internal/gateway/api -run TestALargeHeadIsCharged`

## Cost

An answer with more than 500 headers fails as one with more than 64 KiB of them does. One whose head does not fit in its token's share gets 504 `unconfirmed`.

## Review

A second engineer read the change. The charge goes back with the request's share, and its refusal does not claim that nothing was delivered. The reproduction lost only its mark.
