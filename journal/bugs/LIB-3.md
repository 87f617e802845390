# LIB-3. `Move` failed if a cut link broke its answer off

## How it showed

A model that tested the clients found it. Through a proxy that cut links, 5 of 66 moves of a file returned an error, though each answer had begun with a success.

## Cause

A move must not be made twice, so the Go client did not ask again.

## Fix

It repeats the request once with the same id, which shows whether a crash has undone the move.
If not even the answer's status arrives, and the node no longer has that answer, the error still says that the answer was lost.

## Test

    go test ./client/agent -run TestAMoveWhoseAnswerIsCutSucceedsUnlessItWasUndone

## Cost

None.

## Review

Another model cut the answer's body, and held the repeat back for a pause, a move, a reboot, and a crash before and after a save. With a plain and a retrying client, the file was moved once, and the error was right.
If the actor is deleted and made again meanwhile, the repeat runs in the new one, as any retry of a call that names only an id does. `BoundTo` is for that.
