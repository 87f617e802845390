# KB-62. A large answer was broken off if the guest closed with the request's body unread

## How it showed

A model that read [NEW-512](NEW-512.md) listed it, and another showed it. None of ten answers of 8 MiB arrived whole.

## Cause

Such a close resets the connection, which discards what has not been sent.

## Fix

Patch 0408 puts the reset off until the node has acknowledged all of the answer. It does so too if more of the request comes after the close. Other connections are as on Linux.

## Test

    go test ./test/requestpath -run TestAnUnreadBodyBreaksNoAnswerOff

## Cost

None. An actor gets the fix at its next reboot.
