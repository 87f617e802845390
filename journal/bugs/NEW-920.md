# NEW-920. A hold stood still while a drain could not save its guest

## How it showed

In the check of the promises, a node got SIGTERM while two store servers were down. A guest showed `asleep` for 13 s of its hold of 18 s.

## Cause

The drain froze the guest in order to hand it over. Its save failed, and it stayed frozen for as long as the drain wanted it gone.

## Fix

While the last save has failed and the hold lasts, it is not yet time for the actor to go. It runs, its save is tried every second, and it leaves after one has worked.

## Test

    go test ./internal/router -run TestAHoldGoesOnAfterADrainThatCouldNotSave

## Cost

The actor needs one more save before it leaves. The last phase of a stop, after its drain, still freezes every guest until it is saved.
