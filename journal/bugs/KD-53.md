# KD-53. A turn that looks for its job once a second is put to sleep in its middle

This bug is open.

## How it showed

A model that tried the journal's leftovers had a guest call its model, sleep 40 times for a second, and call again. The second call never came.

## Cause

Only one timed wait after an answer counts as a pause. [The design](../quiet-turns.md) has the rule.

## Fix

We let every timed wait count. An idle server with a timer then stayed awake for its whole `--max-busy`, which is an hour, where it had stayed for 75 s.
That is any Python or Node server that has made a call, and `TestAGapLastsWhileTheTurnShowsSignsOfGoingOn` failed. We undid it.

No rule can be right for both. Take one program that sleeps for a second N times and then calls, and another that does so for ever.
For N seconds they make the same system calls, so a node that ever puts the second to sleep also stops the first, for some N.
To count waits for the first minute would pass the test below, and only move N, so we did not. The guest has to say which it is, with `Torpor-Keep-Awake`.

## Test

    sudo KNOWN_BUGS=fail make test TESTS='-run TestATurnThatPollsStaysAwake ./test/knownissues'

## Cost

None so far.
