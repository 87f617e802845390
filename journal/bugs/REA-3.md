# REA-3. A spare sandbox's dead helper was blamed on the actor's memory

## How it showed

A model that killed random children of a node found it. Once the umounters of the spare sandboxes were dead, a sound actor got `needs_reboot`, and its client was told to give up its memory.

## Cause

Any sentry that ended itself during a restore counted as proof against the checkpoint, even if it had failed in its own setup. The pool watched only a spare's sentry.

## Fix

A sentry that ends with status 128 has failed in its setup, which is an ordinary failure of a wake. A spare that has lost a process is dropped when it is taken, and the wake gets a new sandbox.
Both work with older sandbox builds.

**What is left.** A sentry that panics for lack of a thread or of memory while it restores is still taken to have refused the checkpoint.

## Test

    sudo make test TESTS='-run TestADeadHelperIsNotBlamedOnTheCheckpoint ./internal/sandbox/gvisor'

## Cost

Each start from a spare reads its cgroup's list of processes. That was not timed.

## What else was considered

To try a second sandbox within the same start. The first may already have used the guest's memory and volume, and every true refusal would take twice as long.
