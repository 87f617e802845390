# KD-8. A crash could undo a sync that a call or a stream had confirmed during a serial request

It is what [KE-8](KE-8.md) left. It has since been fixed by the third design below, with a guard: see [split-requests](../split-requests.md).
The rest of this entry is the case as it stood before that.

## How it showed

A model that read the journal found it. A handler commits, tells another service so, and its node dies before the response. The commit is gone, and a rollback is counted.
The same goes for a stream, once a serial request has gone 5 s without beginning its response.

## Cause

No cut may split a serial request, so the bytes that such a request may be waiting for are let go with no checkpoint.

## Fix

There is none that keeps the other promises. Take a handler that syncs, calls out, and answers only when that call has returned.
The node must either hold the call until the response, or let it go before. If it lets it go and then dies, the actor must resume from something.

| design | what it breaks | how we know |
|---|---|---|
| Hold the bytes until the response. | The request never ends. | We built it. Both tests of this bug then hung, and so did `TestAHandlerThatSyncsAndCallsOutStillHoldsUpTheNext` and `TestARequestMayWaitForTheClientOfAStreamThatFollowsASync`. |
| Hold them, and then reset their connection. | No handler that commits and then calls a model could work. | It follows from the first row. |
| Resume from a cut in the middle of the request. | Promise 17. A request that crashes its guest does so at every wake. | It was built and undone: [RVC-2](RVC-2.md). |
| Resume from that cut, and go back to the one before if the guest crashes. | Promise 17 still, and promise 1, by which only a client may go back. | It was weighed. |
| Pair that cut's files with the memory from before the request. | Promise 18. A database would meet pages that it has not written. | It was weighed. |
| Boot afresh on that cut's files. | Promise 1. Memory that durable answers have confirmed is lost. | It was weighed. |
| **Resume from before the request.** | The sync, with a rollback counted and the request in `lost`. | It is in use. |

A stream is the same case, since the node cannot know whether the request waits for that stream's client.
A template with `--concurrent` gives promise 17 up, and so does not have this bug.

Fallbacks do not change this. A guest that resumed from a cut in the middle of the request would crash at every wake until a client rewound it, and a crash of its node alone would have caused that.
The commit is a part of the request, so to keep it is to break promise 17.

## What has been narrowed

An outbound call was let go at once during any serial request, even one that had nothing to do with it. So a worker thread that committed and then called a webhook was unprotected whenever its actor was in use.
Such a call now waits 250 ms for the request to end (`callPatience`), and then for its checkpoint.

On a real node, one client sent requests of 80 ms in a row, and the node was killed as the worker's call arrived. The commit was lost in 9 of 10 runs before the change, and in none of 5 after it.

## Test

    go test ./internal/router -run TestAShortRequestLetsNoCallPassItsSync
    go test ./internal/router -run 'TestASyncThatAHandlersCall|TestASyncThatAStreamHasConfirmedDuring'

## Cost

A serial handler that calls out after an unsaved sync waits 250 ms, once. Ours went from about 70 ms to about 330 ms. On a sandbox build that cannot count syncs, every handler that calls out does.

## Review

A second engineer repeated the worker's case on real sandbox builds of formats 4, 5 and 8. None of five commits was lost on any. The test fails without the wait.
Ten commits and calls in one handler waited once. A handler that only calls out took 30 ms on the builds of formats 5 and 8, and 300 ms on that of format 4.
By reading, the 250 ms are for each request, so a later call during the same request does not wait at all.
