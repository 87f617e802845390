# YME-1. A save during a slow `chmod` on FUSE sets the file's size back

It is open.

## How it showed

A model that tested the fix of [XRQ-1](XRQ-1.md) found it. In 8 of 17 actors every append succeeded, and the file lacked two or three lines. It is on format 10 too.

## Cause

`setAttr` takes the replayed answer whole, and patch 0684 has no check there. By reading, `chown` and `utimes` take the same path.

## Why it is not fixed

It has had no attempt. `setAttr` could ask `changedSinceAsked` as `getAttr` does, and then keep the size, unless the call itself sets it.

## Test

    sudo make test-known-bugs

`TestASaveDuringASlowChmodLosesNoAppend` is expected to fail.
