# KD-53. A turn that looks for its job once a second is put to sleep in its middle

This bug is fixed for a thread that sleeps, and is open for an event loop.

## How it showed

A model that tried the journal's leftovers had a guest call its model, sleep 40 times for a second, and call again. The second call never came.

## Cause

Only one timed wait after an answer counts as a pause. [The design](../quiet-turns.md) has the rule.

## Fix

We let every timed wait count. An idle server with a timer then stayed awake for its whole `--max-busy`, which is an hour, where it had stayed for 75 s.
That is any Python or Node server that has made a call, and `TestAGapLastsWhileTheTurnShowsSignsOfGoingOn` failed. We undid it.

No rule can be right for both. Take one program that sleeps for a second N times and then calls, and another that does so for ever.
For N seconds they make the same system calls, so a node that ever puts the second to sleep also stops the first, for some N.

One case can be told from an idle server, though. With patch 0421, the sentry remembers which thread last read from a server outside, and says whether that thread is in a plain sleep or has just ended one.
A server's timer is in another thread, or waits for descriptors too. Such sleeps now count as one pause, for the 10 minutes that a single sleep gets.

An event loop waits in one way for a turn's timers and for a server's, so it still needs `Torpor-Keep-Awake`. So does a thread that is moved in the middle of its sleeps, since the sentry does not save which it was.

## Test

    go test ./test -run TestATurnGoesOnAfterALongSleep
    sudo KNOWN_BUGS=fail make test TESTS='-run TestATurnThatPollsStaysAwake ./test/knownissues'

The second passed with the fix, so its case went into the first. It now polls with `asyncio`.

## Cost

A guest whose thread makes a call with no client, and then sleeps in a loop for good, stays waiting for 10 minutes. It gives way if RAM is short.

## Review

We only read the marked script. Its times and assertion are as before, and its old case is now in an unmarked test.
