# KD-42. A revoked API key's long id still opens a sandbox's ports

## How it showed

A model that read the design's entries listed it. It is also KE-15. Over HTTPS, the id opened the ports while any other key that had connected was good.

## Cause

All keys were told the same secret: see [the design's entry](../e2b-domain.md).

## Fix

Each key has its own secret. That had been built once and taken out, because a stored id's previews then die with its key.
But the holder of a revoked key, and a program that has stored the id and changed its key, send the same bytes. So any fix ends both.

Torpor's own API must know any key's long id from the name of an ordinary actor, before it has checked a token, and so with no read of the registry.
So 6 characters come from the key, and 5 are a keyed check of those and the id. A guess still has to find all 55 bits.

The cluster's own token keeps the secret that all keys had, so its stored previews outlast the upgrade. If it has connected to an older sandbox, so do those that other keys were told before then.

## Test

    go test ./internal/gateway/e2b -run TestARevokedKeysLongIDOpensNoPort

## Cost

Two keys know one sandbox by two ids.
