# CON-11. A `cp` that was repeated after Ctrl-C left folders with the mode 700, and a piece of a file

## How it showed

A model that tested the clients found it. The second copy exited with 0.

## Cause

Folders had the mode 700 until the end, and the second copy took them for the user's own. The first unpacker was killed, and so left its temporary file.

## Fix

A folder is made with its own mode, plus the owner's bits, in both directions. In an actor, a folder that exists gets its mode and time too.
A temporary file's name has its unpacker's pid, and a copy into an actor removes those whose unpacker has gone. A gentler signal would not have been enough, since a reboot leaves the same piece.

## Test

    go test ./internal/agent/tree -run TestACopyIntoAnActorHasItsSourcesModesThoughAnEarlierOneWasCut

## Cost

A copy into an actor lists each folder that it finds there. A piece stays until the next copy into its folder. Only new templates have the fix.
