# LIF-1. After a crash, E2B's pause without memory succeeded and saved nothing

## How it showed

A sandbox that was used only through its ports crashed once. Its second `pause({keepMemory: false})` got 204 while the actor was still running, and a kill of its node undid the files.

## Cause

The reboot's key was made from the count of rollbacks that had been told. After a crash that nobody was told of, that count stood still. So the next pause's reboot passed for a repeat, and the reboot stood in for the save.

## Fix

The key is made from the sandbox's timeout, which stays the same during a pause, and is set afresh by whatever ends it. A pause also saves after its reboot, so it is saved even if Torpor's own API has run the actor meanwhile.

## Test

    go test ./test/lifecycle -run 'TestEveryPauseThatKeepsNoMemorySavesTheFiles|TestEachPauseRebootsOnceAndAlwaysSaves'

The planted bugs are `e2b-reboot-stands-in-for-the-save` and `e2b-pauses-share-a-reboot`.

## Cost

A pause without memory makes one more request, to an actor that is asleep. It was not measured. A workspace has a new field, `Rebooted`.

## Review

A second engineer read the reboot's key against repeats, crashes between its steps, and connects that race, and found no hole.
On a loaded machine `TestEachPauseRebootsOnceAndAlwaysSaves` got 504, because a pause's short first try was not repeated after `unconfirmed`. It now is.
