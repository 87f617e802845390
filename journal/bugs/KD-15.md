# KD-15. A move cut a guest's slow outbound call, and the guest made it again

## How it showed

[The check of the promises](../promises-check.md) found it. In 1 of 180 turns, a call of 16 s met a move that could wait for 10 s.

## Cause

A move waited for the call until its own deadline, and then reset it.

## Fix

Nothing forces a move, so it is now refused at that deadline, and the call goes on. A drain and a shutdown must still end.

A connection counts as in use for minutes after its last byte, and to refuse for that would keep most actors from moving. So only a call that is seen counts:
one in HTTP or TLS whose server has yet to speak, has spoken in the last 5 s, or has sent a part of a plain answer. A move can still cut a call under TLS whose server has spoken and then been silent for longer,
since that looks just like a connection that is kept alive.

## Test

    go test ./internal/router ./internal/sandbox/network -run 'TestAMoveIsRefusedRather|TestOnlyACallThatIsSeen'

## Cost

An actor that follows an endless stream moves only after a pause, or once `--max-busy` has passed.

## Review

A model that tested this fix found that a move was refused after a plain `HEAD` had been answered on a connection that was kept alive (RWX-5). The node awaited the body, and now knows that there is none.
`TestOnlyACallThatIsSeenToBeInProgressIsAwaited` has that case. It also has that of an answer that ends with a trailer, whose end is now seen too.

## The silent TLS call

Its bytes and times could be those of an idle connection. But a move is optional, so it now goes by the rule for sleep: such an answer counts for 2 minutes of silence, and not for 5 s.
A move is refused for that much longer after a call on a connection that is kept alive, and a pause still forces it. `TestATLSCallWhoseAnswerPausesIsAwaited` fails with the 5 s.

`TestSecrets` met that price. It moves an actor that has a stopped Node program with a connection kept alive, and the move was refused. It now ends that program first.
For a host with egress headers the node does see the answer's end, and could tell the network. That was not built.
