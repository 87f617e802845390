# REQ-1. A durable request that was answered in full lost its work

## How it showed

A guest sent its header, worked for a second, wrote a file and sent its body. The client had asked for a durable answer, and got all of it. After a crash the file was gone.

## Cause

The node waited 250 ms for the body, and then asked for one checkpoint. The rest of the body went out with no other.

## Fix

`finishWork` notes the first checkpoint that is sure to hold the end of the answer. `relay` holds the end back until that is complete: the last chunk, or the bytes that complete a body of known length.
A kept answer records that epoch, so its replay waits too. A pause or a drain does not cut an answer that waits in this way. `lost` still covers a request up to the start of its response, and docs/api.md now says so.

## Test

    go test ./test/requestpath -run TestADurableAnswerWhoseHeaderCameFirstSurvivesACrash
    go test ./internal/router -run TestTheEndOfADurableAnswerWaitsForItsCheckpoint

The planted bug is `durable-end-does-not-wait`.

## Cost

A durable answer whose body takes over 250 ms costs a second checkpoint, and its end comes that much later. That checkpoint also waits for any later request to begin its response.
Other answers cost nothing more. The time was not measured. A kept answer may have one more header, which no client sees.

## Review

A second engineer followed bodies of known and unknown length, replays, slow clients, pauses and failed cuts through the code, and found no way for an end to pass before its checkpoint.
The test in `internal/router` fails on the code before the fix. The reproduction is unchanged but for its mark.
