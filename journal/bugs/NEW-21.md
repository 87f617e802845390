# NEW-21. Actors under holds can fill a node with their sandboxes, and keep wakes out until the holds end

## How it showed

The review of [RUN-1](RUN-1.md) gave a node an actor under a hold whose lowering freed nothing. Another actor was refused with `not_delivered`, though a worker was free.

## Cause

A lowered actor still holds its sandbox, which is tens of MiB. Only a sleep frees that, and an actor that has a hold, a stream or a call open is never put to sleep.

## Fix

This is now [a stated limit](../../docs/waiting.md#a-full-node), and the refusal names its cause and the cure. The wake is served no more often than before.
We found that no scheduler can close it, since three promises meet here: a held actor is never put to sleep, the node keeps its bound, and every wake is served.
Each held actor keeps a sandbox of at least 11 MiB, even when it has been parked without an image. So enough of them fill any bound, and the next wake must break one of the three.

- To let one wake pass the bound would satisfy the test below, and nothing more. That actor can take a hold too, and the next wake then finds the same node. To let them all in ends with the node killed.
- To refuse a hold does not help either, since an open stream or call is a hold that nobody asks for.

The node therefore refuses the wake with `not_delivered`, which loses nothing, and a router tries the other nodes.
A real fix would be a sleep that keeps a guest's connections without its sandbox.

A model that worked on the scheduler checked on a real node that the refusal comes no sooner than it must. With `--node-memory 512MiB`, 13 Python actors took holds, and the next wake was refused after 20 s.
They were then down to 12 MiB each, and the node had no other RAM to give. A held actor still answered, and once one was paused the wake was served in 0.4 s.

### An attempt that we undid

We let an actor whose only hold is `Torpor-Keep-Awake` give way, as one does between two outbound calls (`maySleepBetweenCalls`). Its record keeps the hold, and it is resumed later.
The wake in the test's case was then served. But the held actor was released and asleep, which breaks the promise that it never is, and its hold ran on while it could do no work.
With an open stream in place of the hold, the wake was still refused after 15 s. So the change traded a refusal that loses nothing for a broken promise, and did not close the bug.

## Test

    go test ./internal/router -run TestAWakeThatSandboxesUnderHoldsKeepOutGoesElsewhereOrIsRefused

That replaces `TestSandboxesUnderHoldsKeepNoWakeOut`, which demanded that the wake be served on the full node.
[A second reader](../breaking-grants.md#the-changed-tests) agreed that the old test was wrong. This is not to be counted as a fix, and the known issues still name it.

## Cost

None.
