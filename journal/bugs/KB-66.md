# KB-66. A command for a copy's folder acted on the original, if one member listened in the copy

## How it showed

[NEW-495](NEW-495.md) suspected it. A test took a listening member's locks in a copy, beside a real cluster, and `torpor store check` with the copy's `--dir` passed the original.
No real member was started in the copy.

## Cause

One listening member was enough, and the command then used every member's address.

## Fix

The command also looks at each member's folder that nobody holds. It fails if a process with the cluster's secret has that member's address.
It asks for the secret so that another program, on the port of a member that is down, stops no command.

## Test

    go test ./cmd/torpor -run TestCommandsForACopyOfAFolderLeaveTheOriginalAlone

## Cost

A command makes one more connection for each member that is down. It waits 5 s if a silent program has that port.
If a member of `torpor up` has been started by hand in another folder, commands need `--join` in place of `--dir`.

## Review

Another model ran `store check --dir` on a real cluster that grew from one node to three, shrank to two, and was rebuilt and restored. It also did so through a link, with a member frozen, with a member's folder gone, and 54 times while members restarted. None was refused.
The test's new step fails with the program from before the fix. `--netns` was not tried.
