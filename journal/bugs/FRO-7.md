# FRO-7. Python's client ignored a cancellation while it connected

## How it showed

A model that tested fronts and proxies found it. With httpx 0.23 and anyio 3, a cancelled write was made at the next router, and a command never left a router whose machine had died.

## Cause

anyio 3 turns a cancellation into a failure to connect. The client retried that, and its probe did not take it for a timeout.

## Fix

`Routers.open` asks whether its caller has been cancelled, after any failure and before it sends a request's head.

## Test

    make test TESTS='-run TestPythonHeedsACancellation ./test/clients'

## Cost

None.
