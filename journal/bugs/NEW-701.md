# NEW-701. Trailers were dropped, so a failure that a guest reported in one was lost

## How it showed

api.md said so. A stress test listed it among the caveats that give a wrong answer: a stream that ends with a failure in its trailer looked like a success.

## Cause

The messages between a router and a node had no place for a trailer, in either direction.

## Fix

An answer's trailer goes with its last event, and so passes the gate with its end. A kept answer has it in its header, under a prefix that no guest can set, so older ledgers read as before.
A request that has a trailer reaches the guest in chunks. Any other keeps its `Content-Length`, since many small servers cannot read chunks.

Both lose what a header loses, and the fields that HTTP forbids in a trailer, which include `Authorization`. The gateway's filter of cookies and redirects also applies, because a proxy may join a trailer to its header.
Go's server sends an announced field twice if the header has one of that name, so the gateway forgets the header's value once that is written.

## Test

    go test ./test -run TestTrailersPassBothWaysAndForgeNothing

## Cost

Go reads a trailer of at most 4 KiB. A larger one breaks the answer off, or fails the request, as it did before.
A guest that cannot read chunks now fails on a request that has a trailer.
