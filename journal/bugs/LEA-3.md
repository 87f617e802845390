# LEA-3. The repeat of a fork got 404 once its source had been deleted

## How it showed

A model that followed the testers' leads found it. The forks existed, and the client was told that nothing had changed.

## Cause

The router gave up before it looked for the targets, and those named their source only by its uid.

## Fix

A target's mark of its call now covers the source's id. A router that finds no source looks for targets with that mark. The same key for another source is still another call.

## Test

    go test ./test/backup -run TestTheRepeatOfAForkMakesNothing

## Cost

A fork of an actor that does not exist makes one more read of the registry.
