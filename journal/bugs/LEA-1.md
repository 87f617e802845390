# LEA-1. The repeat of a fork made a deleted fork again

## How it showed

A model that followed the testers' leads found it. One of a call's two forks was deleted, and the call was repeated with its key. The fork came back from later memory, and the answer named the first checkpoint. Snapshots had the same mistake.

## Cause

A call was remembered only in its targets, and a deleted one was taken for one that had never been made.

## Fix

The fork's step leaves a key with the source, which has the call's answer. A call also counts as done if any of its targets exists, which covers forks that an earlier release made.

## Test

    go test ./test/backup -run TestTheRepeatOfAForkMakesNothing

## Cost

Each call that forks an actor or makes a snapshot leaves about 35 bytes in the registry, for as long as that actor exists.
