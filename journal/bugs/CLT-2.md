# CLT-2. On Node 20, an answer that was broken off looked whole

## How it showed

A model that tested the clients found it. A client of a draining router got 13 rows of 40 with no error, when the guest's node was killed.

## Cause

A draining router sends `Connection: close`, and after that Node 20's `fetch` takes a close for the end of a chunked body.

## Fix

When any handler aborts a chunked answer, the listener writes a byte that can begin no chunk, and then closes. It writes none after a failed write, or into an answer of known length, where the byte would count as data.

A draining router that is itself killed in the middle of an answer writes nothing, so on Node 20 that answer still looks whole.

## Test

    go test ./internal/gateway/listener -run TestOnlyChunksThatAreBrokenOff

## Cost

One byte. A client may name the error a bad chunk, in place of an early end.
