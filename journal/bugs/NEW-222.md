# NEW-222. A save makes an execve or a very long read send its FUSE requests again

## How it showed

This bug is open. [NEW-153](NEW-153.md) left it. When a FUSE server in the guest keeps a save waiting for 5 s, a script that is being executed from it is opened again,
and a read of more than 256 requests sends them all again. The calls give the right results. But one that always takes longer than the time between two saves never ends.

## Cause

gVisor loads a program outside of the system call's invocation, where nothing is remembered through a stop. A read remembers only its latest 256 answers.

## Fix

None has been tried. To keep all of a read's answers would put them in the saved heap, where they cost five times their size and could get the reader killed.
A read should rather move its bytes and go on from there, as a write does. An `execve` would have to keep its open file and its requests.

## Test

    KNOWN_BUGS=fail go test ./test -run TestASaveRepeatsNoFUSERequest

## Cost

None.
