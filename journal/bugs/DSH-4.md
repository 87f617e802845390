# DSH-4. One rollback was listed and counted twice

## How it showed

A model that tested the dashboard found it. It opened an actor whose node had died, and the page asked for the timeline and the logs at once.

## Cause

Both lookups reaped the actor. Within one second their steps were equal, and the registry takes equal steps for one that is sent again. So both succeeded, and each counted the rollback.

## Fix

Each reaping has a nonce. The second is then fenced, and its lookup reads the record again. This holds across routers too.

## Test

    go test ./internal/registry -run TestOnlyOneOfTwoReapingsSucceeds

## Cost

One more read for the lookup that loses.
