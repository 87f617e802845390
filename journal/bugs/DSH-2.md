# DSH-2. A fork is told as a new actor of its template (open)

## How it showed

A model that tested the dashboard found it. A new fork reads "It has never run", and after an early crash "Rolled back to its template".

## Cause

A fork's timeline begins empty, and nothing in it names the source.

## Fix

None yet.

## Test

    KNOWN_BUGS=fail make test TESTS='-run TestTheTimelineOfAForkNamesItsSource ./test/knownissues'
