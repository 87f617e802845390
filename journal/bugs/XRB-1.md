# XRB-1. A rebase that has waited for its turn is refused, if its actor went to sleep meanwhile

It is open.

## How it showed

A model that tested the fixes of rebases found it, in 2 of 2 runs. The fix of [SUS-4](SUS-4.md) brought it.

## Cause

`admitRebase` waits with the attempt's old record, and extends only the node's deadline. The attempt is then stale, and its router's deadline has passed.

## Why it is not fixed

It has had no attempt. The record could be carried forward after the wait, but that must not revive an attempt that lay in the network. SUS-4 was worse, so its fix stays.

## Test

    sudo make test-known-bugs

`TestARebaseThatHasWaitedForItsTurnIsMade` is expected to fail.
