# CLI-19. The command line exited with 0 after a wrong result, and hung on half a line

## How it showed

`exec` said nothing of a rollback. `cp` made a file called `~`, and copied `/proc/cpuinfo` as empty. Bytes that are not UTF-8 were changed. `exec -t` never ended if its input had no last newline.

## Cause

Only `actor call` looked for a rollback. `cp` knew only `~/`, and believed a size of 0. The protocol is JSON. A terminal needs a second Ctrl-D after half a line.

## Fix

The first answer of the guest agent is checked for a rollback, as `actor call` does. A path with `~` starts from the home. A file that claims to be empty is read to its end. Text that is not UTF-8 is refused. Half a line gets two Ctrl-Ds.

## Test

    go test ./test/agent -run 'TestExecWarns|TestCopyingToATilde|TestCopyingAFileOfProc|TestArgumentsThatAreNot|TestATerminalsInput'

## Cost

A command for an actor that has ever been rolled back makes one more call.

## Review

A second engineer saw the terminal's case fail with the old programs, and pass with the new, and found no hole in the others by reading.
