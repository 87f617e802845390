# NEW-288. A timer's call was hung up on after 16 s, and its job was frozen half way

## How it showed

The tester of the core found it, with no fault. A guest answered a timer's call with a header, and then worked for 45 s. The node hung up after 16 s, and put the actor to sleep.
While that answer was open, none of the actor's other timers fired. That breaks promises 106, 107, 121 and 122.

## Cause

The whole call ran under the 15 s of the claim on the actor's timers, and the claim was given up only at its end.

## Fix

The timer is ended, and the claim given up, as soon as the answer begins. The rest of the answer may take as long as that of any request.
A long body was still cut if its header took over 15 s, until [NEW-235](NEW-235.md).

## Test

    go test ./internal/service/timer -run TestATimersAnswerMayOutlastItsClaim

## Cost

A guest that never ends its answer to a timer stays awake until `--max-busy`.

## Review

On a real cluster, a job of 45 s behind an early header ran to its end, and its guest was called once. The reviews of [NEW-235](NEW-235.md) and [NEW-236](NEW-236.md) have the rest.
