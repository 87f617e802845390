# RVC-2. A checkpoint from the middle of a serial request made its guest crash at every wake

## How it showed

A model that reviewed the fix of [KE-8](KE-8.md) found it. A Node.js handler synced a file and called a service, and its node was killed during the call.
The guest came back with that connection reset, and exited, at every wake. A handler that exited after its call did the same, and repeated the call each time. Only a reboot helped.

## Cause

The call waited for a checkpoint of the sync, and the cut split the request for that. Promise 17 forbids this, so that a crash undoes the request that causes it.

## Fix

No cut splits a serial request. The bytes that it may wait for are let go, which leaves that part of KE-8 open.
To go back to an earlier checkpoint after such crashes would break promise 1, and was not built.

Cuts have since come to split such requests again, and a guest that exits from there is woken only once: see [split-requests](../split-requests.md).

## Test

    go test ./internal/router -run 'TestARequestMayWaitFor|TestAHandlerThatSyncs'

## Cost

A stream that follows a sync can stand still for 5 s during a long serial request.
