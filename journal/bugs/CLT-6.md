# CLT-6. A session that had made no call deleted the next actor of its id

## How it showed

A model that tested the clients found it, in Python and TypeScript.

## Cause

A session learnt its uid at its first call, also if `create` or `fork` had given it.

## Fix

A creation's 201 has `Torpor-Uid`, and a fork's answer has `uids`. The sessions are bound to those. A fork that is gone by then gets a uid that no actor has.

## Test

    make test TESTS='-run TestEveryClientKeepsThePromises//an_unused_session ./test/clients'

## Cost

A fork reads its new records once more. Through a router of an earlier release, a session is still bound at its first call.
