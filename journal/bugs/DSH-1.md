# DSH-1. A rewind is told as a reboot and a crash (open)

## How it showed

A model that tested the dashboard found it. The page said that the memory was given up and the files kept, which is the reverse of the truth.

## Cause

`commitStep` records each step that halts a guest as `timeline.Rebooted`, and the three bits of an entry's end are all in use.

## Fix

None yet. A rewind needs an end of its own.

## Test

    KNOWN_BUGS=fail make test TESTS='-run TestTheTimelineTellsARewindFromAReboot ./test/knownissues'
