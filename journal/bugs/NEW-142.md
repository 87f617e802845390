# NEW-142. A request with `Expect: 100-continue` had no place in the order

## How it showed

It was found by reading, and the audit's inventory called it D20, together with [NEW-143](NEW-143.md). curl sends that header with large bodies. Both of the tests below saw a later request go first.

## Cause

The listener took any write for the beginning of an answer, after which a request holds up no other. So after `100 Continue`, a request could be overtaken even when all of its body had come.
And a frozen router does not say `100 Continue`, so the body came after later requests.

## Fix

That line no longer counts as an answer. If the router is 60 ms late with it, the request gets a reservation from when its head arrived, as in [REQ-17](REQ-17.md).

## Test

    go test ./internal/gateway/listener -run 'TestARequestThatWasToldToContinueIsNotOvertaken|TestARequestThatExpectsContinueKeepsItsPlaceAtAFrozenServer'

## Cost

It is that of REQ-17. A router that keeps up counts such a request from its last byte. To give it its place with its head always would let any client hold up the router at will.

## Review

Both tests fail without the fix. A slow handler also earned a reservation, which [NEW-216](NEW-216.md) now keeps in proportion.
