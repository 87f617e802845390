# USX-7. A job's kept output lacked what somebody had seen in passing

## How it showed

A model that tested a new user's work found it.

## Cause

Output was kept only if no stream took it.

## Fix

Output that only streams of `Output/Read` get is kept too. An actor with an older guest agent keeps the bug.

## Test

    go test ./internal/agent -run TestALookTakesNothing

## Cost

Such output is also written to the actor's disk.
