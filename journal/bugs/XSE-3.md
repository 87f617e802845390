# XSE-3. During a timer's long call, requests to other ports are held and refused

It is open.

## How it showed

A model that tested the fix of [REA-2](REA-2.md) found it, in 2 of 2 runs. It is on format 10 too.

## Cause

By reading, the timer is fired again when its claim runs out. That repeat is serial, so it stays at the head of the mailbox for its whole wait. Since REA-4's fix, so does each retry of a call that a restart has cut.

## Why it is not fixed

It has had no attempt. A timer's call that cannot be delivered could be refused as soon as a concurrent request is behind it.

## Test

    sudo make test-known-bugs

`TestATimersLongCallHoldsUpNoOtherPort` is expected to fail.
