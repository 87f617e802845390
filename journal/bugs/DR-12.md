# DR-12. A takeover waited for one slow look, or for one copy of the log that hung

It is the likeliest cause of [KB-53](KB-53.md) and [KB-51](KB-51.md).

## How it showed

A model that reviewed the design found both by reading. The tests below show a verdict that is 1.3 s late, and a seal that fails after 30 s.

## Cause

- A watcher needs seven prompt looks at a silent node's heartbeat. One late look began that count again.
- A seal asked each copy once, and failed only when all had ended. If a copy that it needed had missed that call, and another hung, nobody asked again for 30 s.

## Fix

A late look no longer counts, and undoes no other. The suspect has still been silent for as long, at times when the registry and the watcher were prompt.
A seal or a fence asks a copy that has failed again every 500 ms, for as long as it waits for any other.

## Test

    go test ./internal/registry ./internal/nodelog -run 'TestAnAccuserCounts|TestASealHearsACopy'

One case of the first demanded the late verdict. It now demands the earlier one, to the millisecond as before.

## Cost

A node that stalls for 2.8 to 3.8 s, just as a watcher is late once, can now lose its actors. It would have lost them if the watcher had been prompt.
