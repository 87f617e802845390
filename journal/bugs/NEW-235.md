# NEW-235. A timer's job was still cut if its answer began after 15 s

## How it showed

The reviewer of [NEW-288](NEW-288.md) showed it on a real cluster, with no fault. A guest worked for 18 s on a timer's call, sent its header, and needed 35 s more.
The node hung up a second after the header, removed the timer, and put the actor to sleep with its job half done. That happened 2 times of 2, and not when the header came after 5 s.
It breaks promises 106, 107 and 122.

## Cause

The node that fired the timer left the call when its claim ran out, unless the answer had begun. The actor's node then read the answer only as it does for a client that has gone.

## Fix

A call outlasts its claim. The router already bounds the wait until a request is delivered, and the template's `--max-busy` bounds the rest.
A firing after the claim has run out only repeats the id, as it did before. A timer's pause keeps the claim's deadline.

## Test

    go test ./internal/service/timer -run TestATimersAnswerMayBeginAfterItsClaim

## Cost

A slow call keeps its stream between two nodes open. A job was still cut if the node that had fired it stopped or died, until [NEW-375](NEW-375.md).

## Review

A second engineer ran jobs on a real cluster of three nodes, whose headers came after 14, 18 and 50 s, and whose bodies took 20 to 35 s more. Each guest was called once and finished its job, and its timer went.
By reading, a repeat that fails meanwhile only puts the timer off, and the first call's answer still removes it. A job was cut when its firing node went, which is [NEW-375](NEW-375.md).
