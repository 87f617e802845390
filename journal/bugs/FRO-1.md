# FRO-1. A front that had stalled delivered requests whose clients had gone

## How it showed

A model that tested fronts and proxies found it. Of 48 requests whose clients had hung up during a stall of 3 s, 23 were delivered, after later ones.

## Cause

The front relied on net/http to notice the hang-up, which it does only after the body has been read, and so passed on.

## Fix

The front asks the kernel for the connection's state before it sends a call's head, and again before the last bytes of its body.

A front that stalls between its check and its write to the cell still delivers late. To close that gap the cell would have to know the request's age, which takes clocks that agree. That was not tried.

## Test

    go test ./internal/front -run TestACallThatWasGivenUpDuringAStall

## Cost

A few system calls for each call.
