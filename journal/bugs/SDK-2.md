# SDK-2. Over HTTPS, a sandbox's `listSnapshots` was always empty

## How it showed

A model that tested the clients found this. A snapshot that had just been made was not listed.

## Cause

The filter compared the long id that HTTPS shows with the actor's id.

## Fix

It takes either id.

## Test

    go test ./internal/gateway/e2b -run Snapshots

## Cost

None.
