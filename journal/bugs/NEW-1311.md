# NEW-1311. A request was interrupted if its kept connection expired while its id was being spent

## How it showed

A model that read the new code suspected it, and a test with a stand-in guest showed it. No release had the bug.

## Cause

The node looked at a kept connection, then spent the id, and then wrote. The step in the middle can take seconds, as when a keeper stalls. Gunicorn closes an idle connection after 2 s.

## Fix

If the connection's second has run out by the time of the write, the request makes a new one. Nothing has been written then, so it is still sent only once.

## Test

    go test ./internal/router -run TestAKeptConnectionIsNotUsedAfterAStall

It failed without the fix.

## Cost

Such a request has spent its id before it connects. If the port has closed meanwhile, it is `interrupted`, as it would have been.
