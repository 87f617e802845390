# CHK-8. A crash undid up to a minute of work while a model streamed

## How it showed

A command wrote a model's words to a file for 44 s. Its node was killed, and the file came back empty. The documents promised a checkpoint every 10 s.

## Cause

`putsOffCheckpoint` put a checkpoint off for up to six intervals while a trickle went on, to save the store some writes.

## Fix

The delay is removed, for every actor, with the code that told the node of the last trickle.

## Test

    go test ./test/scripts -run TestASandboxIsSavedWhileAModelStreams

## Cost

A coding agent's turn of 40 s is saved 4.2 times and stores 25 MiB, where it was saved 1.1 times and stored 7 to 11 MiB.
Those figures were [measured when the delay was added](../agents.md), and not again. The processor time of a turn rises too, which was not measured.

## Review

A second engineer read the rule for a cut, and nothing in it depends on a trickle now. The script was not run on the old code.
`TestATricklePutsOffOnlyWhatNobodyWasPromised` and the field `wantTrickle` demanded the delay and its signal, so they were rightly deleted. The checks of batching are as they were.
