# LEA-6. `torpor actor import` did not go round a router that was down

## How it showed

A model that followed up earlier testers' leads found it. It failed with a refused connection, however often it was run.

## Cause

The client never made a second attempt with a body that can be read only once, though the first had got no connection.

## Fix

Such an attempt has read nothing, so the body stays open and goes to the next router.

## Test

    go test ./client -run TestABodyThatCanBeReadOnlyOnceGoesRoundARouterThatIsDown

## Cost

None.
