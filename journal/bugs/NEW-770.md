# NEW-770. `--wait` did not bound a command whose actor was awake

## How it showed

The store refused puts, so the requests of an awake actor were held. `exec --wait 3s` was still trying after 45 s, and had not said why.

## Cause

`--wait` covered only the wake. The guest agent's client then had a limit of its own, five minutes, which counted the pauses between tries and not the 10 s for which each was held.

## Fix

The client has a field `Wait`, which bounds each call by the clock. It asks the router to hold a try for no longer than is left.
The commands set it from `--wait`, show the cause while they wait, and end with it. A refusal no longer goes round all routers inside one try.

## Test

    go test ./client/agent -run 'TestTheTimeForWhichACallIsHeld|TestASaveThatStalls'

## Cost

A short `--wait` now also ends a command in its middle, if a move or an outage takes longer than that.
