# OPS-11. A stalled change of the secret, and a change back, erased the data key

## How it showed

A change from A to B stalled before it erased A's wrapping. A change from B to A ran to its end. The first then went on. Both succeeded, and the store had no key.

## Cause

`datakey.ChangeSecret` checked its new wrapping only before the erasure.

## Fix

It reads its wrapping again after the erasure, even one that failed, and puts it back if it has gone. It keeps the key between tries.
A store cannot delete on a condition, so the key is still lost if the stalled command is killed between that erasure and that put.

## Test

It runs on a folder, a bucket and store servers.

    go test ./internal/storage/datakey -run TestAStalledChangeAndItsReverseKeepTheDataKey

## Cost

A change makes one more read.

## Review

A second engineer showed that the kill which is admitted above does lose the key. It is [NEW-43](NEW-43.md), whose fix has replaced this one.
