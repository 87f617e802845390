# CON-10. `cp` did not keep modes, and said nothing

## How it showed

A model that tested the clients found it. After `chmod +x` and a second copy into an actor, the file was still 644. New files and folders lost bits too.

## Cause

The rules that protect a user's machine from a guest also applied inside the actor: a replaced file kept its mode, and the umask and a mask of 0775 held.

## Fix

In an actor, files, FIFOs and folders get their source's mode, with its sticky bit. Another user's folder, and the one that takes a source which ends in `/.`, stay as they are. The rules for a copy out of an actor are unchanged, and are now in the documents.

## Test

    go test ./internal/agent/tree -run TestACopyIntoAnActorHasItsSourcesModesThoughAnEarlierOneWasCut

## Cost

One more `fchmod` for each file. An actor keeps the guest agent of its template, so only new templates have the fix. Windows has no bit for execution, so a copy from there clears that of a file which it replaces.

## Review

A model that reviewed the fix found RWT-2, which is older than it. A second copy of a tree with a read-only folder stopped half way, with "permission denied", since a file is replaced by a rename.
In an actor, such a folder is now open to its owner until the copy ends. `TestACopyOfAReadOnlyFolderIntoAnActorCanBeRepeated` failed without that.
A copy out of an actor changes no folder that exists, and so is not mended.
