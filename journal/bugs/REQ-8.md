# REQ-8. After one actor of a template had been large, its new actors were never woken

## How it showed

One actor took 600 MiB and was deleted. A new actor of its template, which needed 20 MiB, was refused for as long as anything on the node had a hold.

## Cause

A new actor was taken to be as large as the largest of its template, and so had to run alone. Only a wake could correct that guess.

## Fix

Others step aside for it, as in [KNO-7](KNO-7.md). If it could not fit even so, a guess that comes only from other actors is capped at what could fit.

## Test

    go test ./test/requestpath -run TestANewActorWakesAfterOneOfItsTemplateWasLarge
    go test ./internal/policy/schedule -run TestAGuessAloneKeepsNoActorOut

The first shows the bug only if the node has measured the large actor in time. The second depends on no timing.

## Cost

If the guess was right, that actor takes the node past its bound, as any guest that grows does.

## Review

A second engineer read the fix, and found no hole in it. No new attack was run. The reproduction is unchanged but for its mark.
