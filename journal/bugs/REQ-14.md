# REQ-14. A pause got `not_delivered`, and then took effect

## How it showed

The registry took 3 s over a commit. A pause with a wait of 1 s got `not_delivered`. A moment later the actor was asleep, and its hold was gone.

## Cause

The router refused a pause whose node had fallen silent, though the node might still complete it.

## Fix

The node itself now refuses a pause whose save has stalled. That refusal and the release exclude each other (`pause.fate`), so a refused pause never takes effect.
If the release is already on its way to the registry, or the node falls silent after it has taken the pause up, the answer is `unconfirmed`.

## Test

    go test ./internal/router -run TestAPauseThatIsRefusedDoesNotEndTheHold

## Cost

Some pauses and moves get 504 where they got 503. If the node fails near the end of the wait, that answer comes up to 1.8 s after its last word, where it came after 0.9 s.

## Review

A second engineer saw the test fail on the code before the fix. The limit of 900 ms without progress is the one that the router had before, so it refuses no more pauses than it did.
But E2B's pause tries first with a wait of a second, and tried again only after `not_delivered`. So a slow commit now failed it with 504. It now tries again after `unconfirmed` too.

    go test ./internal/gateway/e2b -run TestAPauseWhoseShortTryIsUnconfirmedGetsTheClientsWholeWait
