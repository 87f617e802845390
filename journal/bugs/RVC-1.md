# RVC-1. A crash undid an answered request whose guest had synced and then called out

## How it showed

A model that reviewed the fix of [KE-8](KE-8.md) found it. A handler synced a file, called a service and answered, and its node was killed.
The request was then in `lost`, and the guest, which came back in the middle of it, called the service again. That breaks promise 264.

## Cause

An answer was durable only if a sync was unsaved when it began. The call had waited for a checkpoint of that sync, which had only half of the request.

## Fix

An answer and its end are also durable if the guest has synced since the last cut before the delivery.
Since [RVC-2](RVC-2.md), only concurrent requests and the ends of answers need that.

## Test

    go test ./internal/router -run IsDurableAfterASyncAndACall

## Cost

Such a request costs two saves.

## Review

A second reader found RVL-2, with a simulated guest. If the sync and the call came after the header, a repeat got the whole answer while the first still waited for its end to be saved.
The kept answer now says that a sync made its end durable, and a repeat waits for that too. The command above runs its test.
