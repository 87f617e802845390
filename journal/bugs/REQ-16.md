# REQ-16. A slow client kept a sleeping actor in RAM

## How it showed

The guest had finished its answer, and the rest waited in the node for a slow reader. The actor was saved, but neither lowered nor closed, and another was refused.

## Cause

Each part of an answer passed the gate only when its client was ready for it, so the exchange needed the incarnation until the end.

## Fix

Once a client is slow and the guest has finished, `exchange.seal` takes all the rest through the gate at once, and ends the exchange. The client reads on while the actor is released.

## Test

    go test ./internal/router -run TestASlowClientDoesNotPinASleepingActorsRAM

## Cost

A slow client costs one more confirmation. Up to about 2 MiB of an answer that was confirmed in time may reach its client after the actor has moved.

## Review

A second engineer saw the test fail on the code before the fix. The rest of a sealed answer passes the same gate as any other, with the wait of a durable end.
The three planted bugs of `relay` were rewritten for `exchange.clear`. Each still skips the same confirmation, and names the same test.
