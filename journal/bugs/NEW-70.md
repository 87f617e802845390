# NEW-70. A move cuts the end of a call that carries a secret, and the guest makes the call again

## How it showed

`waiting-gentle` of `journal/verify` broke its rule W8, and so promise 112, on 912a0c3. Three of 448 calls were made twice, one at a move and two at an orderly restart.
All three carried a secret. Each guest had read every word of its answer, was saved just as the server sent the last line, and woke to "the answer was cut short".
Nothing was rolled back.

## Cause

A connection that is only copied stays in use for 2 s after its server has closed, so that the guest can read the end (`afterEnd`).
One that has a relay does not. `copyThrough` returns once the relay has finished and the guest's kernel has the bytes, and that ends the call.
An actor that is to leave its node then goes at once, and its sleep resets the connection with the bytes unread.

That was rare until 3083361, which rightly ends the connection after every request that has a body. Since then it is how every call to a model ends.

## Fix

`copyThrough` now keeps the call in use until the guest has closed its side, or for `afterEnd`.

## Test

    go test ./internal/sandbox/network -run TestACallThatARelayEndsStaysInUse
    sudo test/verify/waiting/run.py FOLDER waiting-gentle && test/verify/waiting/judge.py FOLDER

Before the fix, the first found the call in use for 4 ms after its answer.

## Cost

A guest that leaves such a connection open keeps its memory in the node, and puts off a move, for up to 2 s.

## Review

A second engineer compared a relayed connection with a copied one, with a relay that closes both ways as the header proxy does. The fix held for a guest that is slow to read: both stay in use for 2 s.
Both end at once if the guest closes, if it has half closed, or if the network is closed.

One difference is left. A guest that sends more bytes after the relay has closed, as in an upload that was answered early, is reset, and its call ends at once. A copied one stayed in use for 2 s.
A move just then could still cut that answer. To wait after a reset too would hold up every client that says goodbye in TLS, so this was not changed.
The fix of [NEW-71](NEW-71.md) has since closed that hole.

## Since then

A checkpoint now [keeps unread bytes](../unread-bytes.md). That has replaced this guess at when a guest has read its answer, and the tests of that guess.
