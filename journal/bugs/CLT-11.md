# CLT-11. A repeated deletion deleted the next actor or snapshot of that name too

## How it showed

A model that tested the clients found it. The answer to a `DELETE` was lost, the name was used again, and the client's own repeat deleted that as well.

## Cause

Each `DELETE` counted as harmless to repeat. A series stops the late attempt, and not the repeat.

## Fix

A client reads a revision first, and its repeats send that as `Torpor-First-Revision`. The router spares an actor, a template, a secret or a tenant that was created since. A timer and a webhook have no key of their own, so if their row has changed and they exist, the call ends as `unconfirmed`.

The client's last revision would not do. A target that is newer than that may be the very one that was meant, if the lost attempt never arrived.

## Test

    make test TESTS='-run TestEveryClientKeepsThePromises//a_repeated_deletion ./test/clients'
    make test TESTS='-run TestARepeatedDeletionSpares ./test/clients'

## Cost

One more round trip for a deletion that names no uid. A router of an earlier release ignores the header.
