# CON-2. A forwarded connection dropped the client's bytes once the server had closed its half

## How it showed

A model that tested the clients found this. The server read 0 of 60,000 bytes, and then a clean end. It is also PUB-2.

## Cause

The guest's program exited after the server's last byte, because a client could see the end of its output in no other way. A killed program also closed its socket cleanly.

## Fix

The program `tunnel` replaces `connect`. Its output is in pieces, one of which marks the end, and it runs until both directions have ended. Its socket resets unless the input has ended.
That did not mend `ssh -L`, which closes its channel once both halves have ended. The bridge now passes on what it still has, for up to five minutes.
A guest agent from an earlier release has only `connect`, which the client still runs there, with the old behaviour.

## Test

    make test TESTS='-run TestAForwardedConnectionPassesOnHowEachHalfEnds ./test/agent'

## Cost

A connection that the server has closed holds its actor awake until the client closes it too. An earlier `torpor` cannot forward to a new template's actors. On an old guest agent, each connection runs one more command.
