# NEW-312. The command line said nothing of a rollback that undid the end of a long command

## How it showed

The tester of the clients found it. A command of 15 s succeeded, and its node was killed. The next command saw the old file, with no warning, in 6 of 6 tries. That breaks promises 149 and 161.

## Cause

`warnOfRollback` warned only if a range of `lost` ends just before the request. The command's request was in a checkpoint, so there is no such range.

## Fix

The command also reads the actor's timeline, and warns if its request is the first after an entry that was rolled back.

## Test

    go test ./test/scripts -run TestTheCommandLineTellsOfALongCommandsRollback

## Cost

None.

## Review

On a deployed cluster, the node was killed under commands that had outlasted a checkpoint. The first `exec`, `call` or `cp` then warned, and the second did not.
That held after further kills of the node, and after 15 wakes with no request. An actor that had lost nothing got no warning, and nor did one that had been rebooted.
One kind of rollback was never in the timeline, which is [NEW-380](NEW-380.md).
