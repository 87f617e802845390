# CLI-5. One move threw away the output of running commands

## How it showed

Forty commands each printed 10 MiB to a slow client. After a move and a new command, nine handles ended with `not_found`.

## Cause

A move closes every response. The next `Start` swept the streams that had none, down to 64 MiB.

## Fix

A stream that has more to send is spared for a minute after its last response. Memory is bounded by refusing new streams while 256 MiB are kept.

A move may also lose the last bytes of a stream that was sent to its end. So one of over 256 KiB counts as unsent until it is released, if its client promises that with the new header `Agent-Releases`. Smaller ones are still kept only within 32 MiB.

## Test

    go test ./test/e2b -run TestHardCases/many-commands-and-a-move
    go test ./internal/agent -run 'TestStreamsThatAMoveHasCut|TestALargeStreamThatHasEnded'

## Cost

The guest agent may hold 256 MiB in place of 64, and can refuse a command for a minute.

## Review

The fix holds for streams that have more to send. One case is still open: a command with under 256 KiB of output ends during a move, and over 32 MiB of such output is newer.
Its handle then ends with `not_found`. To mend that, every command would need one more request. `TestSmallStreamsThatHaveJustEndedAreKeptHoweverMany` is marked as expected to fail.
