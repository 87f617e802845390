# LOG-6. The cancellation of a timer ignored `Torpor-Uid`

## How it showed

A model that tested the core protocol found it. A late cancellation removed a timer of the next actor of that id. A `GET`, the logs, the timeline, a prefetch and a `PUT` ignored the header too.

## Cause

Only the calls that go through the router read it.

## Fix

Every other call whose path names an actor is checked when it is let in (`uidStep`). `server.record` checks again the record that a call acts on.

## Test

    go test ./test/backup -run TestNoCallWithAnOldUID

## Cost

Such a call makes one more read of the registry if it has the header.
