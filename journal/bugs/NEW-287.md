# NEW-287. A call that the Go client has given up can arrive late, and undo a later one

## How it showed

The tester of the clients read it in the code while it found [NEW-286](NEW-286.md), and a test then showed it for a creation. That breaks promise 105.

## Cause

A retrying client repeats creations, changes of limits and deletions through another router. The first attempt may still be on its way, and names only an id or a name.

## Fix

Each token's calls have a series in the registry, and a retrying client names it in each call that it may repeat. After an attempt whose outcome
is unknown, the client has that series ended before it tries again. A router refuses a call of an ended series, and names the current one.

A router can also stall after that check. So the writes of a creation, and of the deletion of a secret, a template or a timer, are conditional on the series.
A change of limits checks it again after the record has been read. So do a pause, a resume and a reboot, since [NEW-401](NEW-401.md).

A condition on the target's revision was the other design. It needs a read before each call, a revision for limits, and a tombstone for each id.

## Test

    go test ./test/front -run 'TestALateCreationBringsNoActorBack|TestNoLateCallUndoesALaterOne'
    go test ./internal/registry ./internal/router -run InASeriesThatHasEnded

The proxy of `TestTheClientRepeatsOnlyWhatIsSafe` now passes on a refusal for a series, so that it still loses as many answers of calls that had their effect.

## Cost

Each such call of a retrying client makes one more read of the registry, and a change of limits makes two. So the end of a drain now needs the registry too.
An attempt in doubt costs a write, and one more round trip for each client of that token, as does a new client's first call from then on.
Their calls that are under way at that moment may be repeated. The registry has up to 1,024 more keys, and the protocol between nodes has one more field.

## Review

The reviewer of the request path showed that a pause which is checked only once can still be late: [NEW-401](NEW-401.md).
It read the conditions on the other calls, and found no fault in them.

The changed proxy leaves its test as strict. A refusal for a series has had no effect, so to lose one would have used up a loss on nothing.
The creation still loses two answers of attempts that were carried out, the deletion loses one, and no assertion has changed.
