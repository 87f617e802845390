# NEW-650. `torpor secret change --dir` could not finish in a folder that had moved

## How it showed

A reviewer suspected it, and a real cluster then showed it. A stopped cluster's folder got a new path, and the command waited in vain for its store servers.
By reading, it gives up after five minutes, and has changed nothing.

## Cause

A store server whose folder has moved enrols again before it serves. That needs the registry, which the command does not run.

## Fix

A server that has its data, and was enrolled under another path, is run without enrolling. The next start enrols it.

## Test

    go test ./test/scripts -run TestTheSecretIsChangedInAFolderThatHasMoved

## Cost

The command reads one more small file for each server.

## Review

The test passes on real processes. So does a change of secret in a copied folder that has started once, followed by the loss of every member. The rest was only read.
