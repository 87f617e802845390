# KD-57. While actors took turns in RAM, active ones had no protection from a storm

It is also KE-21.

## How it showed

A model that read the journal found that the mend of [storms](../storms.md) had weakened promise 347.

## Cause

A storm got every fourth turn, but any turn of a dormant actor counted, even a time slice of one that was awake. So a dormant wake that lacked RAM could be passed for ever.
The mend had been to turn all the rules for storms off while any actor had stepped aside.

## Fix

The rules stay on. Wakes are also counted by themselves, so a storm gets every fourth wake. While actors take turns in RAM, only that count lets a dormant wake go first.

With the first count alone, the time slices of active actors gave the storm twelve wakes of sixteen.

A prefetch may still do nothing on such a node. It is a hint, and to honour it would put a busy actor out of RAM for a request that may not come.

## Test

    go test ./internal/policy/schedule -run TestAStormGetsEveryFourthWakeWhileActorsTakeTurnsInRAM

It replaces `TestWakesGoByAgeWhileActorsTakeTurnsInRAM`, which demanded the weaker rule.

## Cost

On such a node, a storm's wakes can wait four times as long as they did.
