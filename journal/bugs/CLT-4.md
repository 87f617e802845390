# CLT-4. A call raised `state_lost` though it had had its effect

## How it showed

A model that tested the clients found it. A `write` met a crash, raised `state_lost`, and its command got all of the input.

## Cause

After `already_ran` a call is sent again under a new id. Doubt was kept for one id only, so the second id's refusal was raised as the whole call's.

## Fix

In all three clients, a refusal of a repeat or of a later part of the input becomes `unconfirmed`.

## Test

    make test TESTS='-run TestEveryClientKeepsThePromises//a_refused_repeat ./test/clients'

## Cost

A repeated read may say `unconfirmed` too.
