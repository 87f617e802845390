# NEW-500. `torpor store check` failed a sound, busy actor, and read a failed template again for each actor

## How it showed

The author of [the check of the promises](../promises-check.md) saw runs of several minutes, and suspected the first half from reading. The tests below then showed both.
A sound actor that saved faster than it could be read was failed with "its head moves too fast". That broke promise 181.
A busy actor whose template lacked a copy got the same words, in place of its problem, after that template had been read 20 times more.

## Cause

The collector deletes the packs that a new head has dropped, so a check that is overtaken tries again on the new head. Each try read every page from the start, and so was overtaken too.
No problem was believed while the head moved. What a template's own check had learnt was used only if the template had passed.

## Fix

`checkpoint.VerifyRest` goes on past a pack that is gone, and says which packs it has read. The next try skips those, so it reads little more than the newest checkpoint.
A pack that lacks copies under two heads in a row is a problem, however the head moves. Actors take the counts and the reads of their template's packs from its check, whatever that found.

## Test

    go test ./internal/admin/storecheck -run 'TestASoundActorPasses|TestABusyActorIsTold'

## Cost

The check of a damaged checkpoint no longer stops at its first bad page. An actor that saves faster than its index and one checkpoint can be read, 20 times in a row, is still told to pause.

## Review

With real processes, the check passed nine times of nine, in under 3 s each, while two clients saved and deleted actors. It failed an actor and a template whose copies had all been damaged.
