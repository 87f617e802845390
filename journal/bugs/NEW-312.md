# NEW-312. The command line says nothing of a rollback that undid the end of a long command

## How it showed

The tester of the clients found it. A command of 15 s succeeded, and its node was killed. The next command saw the old file, with no warning, in 6 of 6 tries. That breaks promises 149 and 161.

## Cause

`warnOfRollback` warns only if a range of `lost` ends just before the request. The command's request was in a checkpoint, so there is no such range.

## Fix

It is open, and no fix has been tried. The actor's record could keep the number of its last request at each rollback.

## Test

    KNOWN_BUGS=fail go test ./test/scripts -run TestTheCommandLineTellsOfALongCommandsRollback

## Cost

None so far.
