# REQ-10. A fork or a pause whose save was stuck was never answered

## How it showed

The store servers were stopped while a guest read a file. A fork with a wait of 2 s had no answer after a minute.

## Cause

The node reported progress for as long as the cut lasted, and for as long as any actor of the node was being uploaded.

## Fix

Only the actor's own uploads count as progress without limit. A cut, or the uploads of others, count for 15 s after the request's deadline or its own last progress (`saveProgress`).

## Test

    go test ./test/requestpath -run TestAForkIsRefusedWhileItsCutWaitsForTheStore
    go test ./internal/router -run TestAPauseWhoseSaveIsStuckIsRefused

## Cost

A pause or a fork whose sound cut ends over 15 s after its wait is refused, and must be sent again. The answer to one that is stuck may still come that much after its wait.

## Review

A second engineer saw `TestAPauseWhoseSaveIsStuckIsRefused/cut` fail on the code before the fix, and found no hole by reading. The reproductions are unchanged but for their marks.
