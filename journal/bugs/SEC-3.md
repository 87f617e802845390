# SEC-3. A guest could read the secret that the node adds to its requests

## How it showed

A server answered 200 to a `POST` without reading its body. That body began a request to an echo, which swallowed the next request and its key. Another server quoted the key in a 403.

## Cause

The proxy kept a connection after a 2xx to a request with a body. Nothing looked for the secret in an answer.

## Fix

No request follows one with a body on the same connection. Each answer is searched for the request's secrets, in its heads, body, trailers and WebSocket frames, and is broken off before the quote. The proxy asks for no compression, which would hide a quote.

The end of each read is held back, since a quote may be split. How much is held does not depend on the secret, because the delay would otherwise confirm a guess at each of its bytes. A server that encodes the secret, or gives it in pieces, cannot be stopped.

## Test

    go test ./internal/sandbox/headerproxy
    go test ./internal/auth/vault -run TestEachFormOfASecret

`TestAPostThatSucceedsKeepsItsConnection` demanded the hole. `TestOnlyARequestWithNoBodyKeepsItsConnection` replaces it.

## Cost

Each request with a body, such as a call of a model, costs a new connection and two TLS handshakes. Answers from such hosts are not compressed. The last 256 bytes of a stream of plain text can wait a second. Each open answer holds 16 KiB more. None of this was measured.

## Review

A second engineer saw both reproductions fail with the old code. Values in the clear were judged wrongly in both directions, which is [NEW-12](NEW-12.md), and is mended.
A quote that stalls is [NEW-14](NEW-14.md), which has since been fixed. Nothing can protect a secret of under 6 bytes from a host that echoes, since the break itself confirms a guess.

Both changed tests are as strict as before. The replacement still demands that a `POST` with no body keeps its connection, and `TestARequestIsWrittenAfresh` still compares every header.

A third engineer read the change to the canary of `TestSecrets`. The search for the key and its assertions are the same, so the test is as strict about the key.
The canary is now held on purpose, so it shows that the search reads the program's memory, but no longer that a freed copy of a header would still be there to find.
