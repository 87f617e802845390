# CLI-1. A signal that came due during a sleep or a save did not interrupt its call

## How it showed

Up to a third of the Python programs that waited in `read` or `pause` for an alarm hung for good, once their E2B sandbox had slept.

## Cause

A freeze or a save interrupts each call that waits. Most were then restarted from the program's own code. A timer that was due fired at just that moment,
so the handler ran outside of the call, and the call went back to waiting.

## Fix

Patch 0082 now makes every such call again inside the sentry, as it already did for a few. The task never leaves its call, so any signal finds it there, also under a tracer.
A relative timeout of `poll` or `select` keeps its deadline too. And patch 0150 no longer says that a guest has no timer when its alarm has just fired, and its task has yet to run.
Patch 0180 gives such a signal to the main thread, as Linux does.

## Test

    go test ./test -run 'TestASignalThatComesDueInASleep'
    go test ./test/e2b -run TestHardCases/alarm-during-a-sleep

## Cost

A checkpoint has a few more bytes for each task that waits. The time was not measured.

## Review

A second engineer found two holes, and mended both.
In a process with several threads, any of them could take the signal, so 13 of 16 Python programs still hung. Patch 0180 ends that.
And a `select` that timed out after a save said that some time was left. Patch 0182 ends that.

    go test ./test -run 'TestASignalThatComesDueInASleepGoesToTheMainThread|TestASelectThatTimesOutLeavesNoTime'

Temporary masks, `SA_RESTART`, `nanosleep`, futexes, stops, `vfork`, `exec` and `strace` held in a guest that was moved every second.
[suites.md](../suites.md#after-the-audits-fixes) says what ran, and what is still unexplained.
