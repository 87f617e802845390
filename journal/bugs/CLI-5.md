# CLI-5. One move threw away the output of running commands

## How it showed

Forty commands each printed 10 MiB to a slow client. After a move and a new command, nine handles ended with `not_found`.

## Cause

A move closes every response. The next `Start` swept the streams that had none, down to 64 MiB.

## Fix

A stream that has more to send is spared for a minute after its last response. Memory is bounded by refusing new streams while 256 MiB are kept.

A move may also lose the last bytes of a stream that was sent to its end. So one of over 256 KiB counts as unsent until it is released, if its client promises that with the new header `Agent-Releases`.

A smaller one of such a client is kept for 7 minutes, and nothing pushes it out. While 8 MiB or 2,048 of those are kept, the last frame of each further one asks its client to release it.

## Test

    go test ./test/e2b -run TestHardCases/many-commands-and-a-move
    go test ./internal/agent -run 'TestStreamsThatAMoveHasCut|TestALargeStreamThatHasEnded|SmallStreams|TestNewCommandsPushOut'
    go test ./internal/gateway/e2b -run TestASmallStreamIsReleased

## Cost

The guest agent may hold 256 MiB in place of 64, and refuses commands while it does. Beyond 2,048 commands or 8 MiB of their output in 7 minutes, each command costs one more request. That was not measured.

## Review

The first fix still lost the end of a command with under 256 KiB of output, if over 32 MiB of such output was newer. The request for a release mends that.

A second review found no way to lose output. But the unit tests of small streams still passed when the sweep no longer spared a stream for its 7 minutes. `TestNewCommandsPushOutNoStreamWhoseClientMayComeBack` fails then.
