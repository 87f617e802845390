# NEW-295. A waiting save lost its claim as soon as it began to write

## How it showed

The reviewer of [NEW-126](NEW-126.md) saw it in the code. In a test, a deletion freed just enough for a save that waited, and another actor kept trying to save.
In 15 runs of 20, that actor took the room while the first save ran, which then failed. It has not been shown on a running node.

## Cause

A claim counted only while it fitted. The save's own first pack took some of the room, so from then on the claim stopped nobody.
A node tries each refused save every second, so the larger the waiting save was, the surer it was to lose.

## Fix

A claim that fits when its try begins counts until that try ends. Meanwhile later saves share the room that it did not need, or what deletions have freed since.

## Test

    go test ./internal/storage/checkpoint -run TestTheRoomIsKeptUntilTheWaitingSaveHasEnded

## Cost

On a store that is so nearly full, other saves also wait while the large one runs, for up to a minute.

## Review

On a node whose folder was full, a save of 60 MiB waited, and another actor kept saving 2 MiB. In 3 of 3 rounds, the large save ended within a second of the deletion of 68 MiB.
An earlier reviewer had seen a panic in the package's tests, and left no more about it. The tests of this fix, of NEW-126 and of NEW-318 passed 400 runs, and 40 more with `-race`.
The whole package passed in a random order too. We found no way for it to panic.
