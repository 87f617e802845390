# SDK-6. A router's late attempt opened a sandbox's network again

## How it showed

A model that tested the clients found it. `updateNetwork` got 504 over a cut link, and a second one closed the network. When the link came back, the first opened it.

## Cause

The attempt lay in a TCP buffer, and the node could not tell that it was old. E2B's SDK has no series, nor need a `PATCH` have one.

## Fix

A holder turns back a change of limits whose router read the record before the latest such change, even one that altered nothing. A router that still waits reads again, and repeats it.

## Test

    go test ./internal/router -run TestALateChangeOfLimitsWithNoSeries

## Cost

Changes of one actor's limits that come at once take turns, with one more read each time.
