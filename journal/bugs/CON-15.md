# CON-15. Less than the last 2 MiB of a detached command's output was kept

## How it showed

A model that tested the clients found it. Of 3.2 MB that were printed line by line, 1.6 MB were kept.

## Cause

A file of the backlog was full at 2 MiB with the 13 bytes that head each piece.

## Fix

It is full at 2 MiB of output.

## Test

    go test ./internal/agent -run TestABacklogKeepsAsMuchOfSmallPiecesAsOfLarge

## Cost

Output that comes a byte at a time takes 14 times its size on the guest's disk. The bound of 32 MiB on ended commands now counts output too, or it could drop the newest one whole.
