# STO-9. One flipped bit killed a store server after every start

## How it showed

The flag for a TTL flipped in one needle. The server panicked whenever the scrubber reached that pack.

## Cause

The CRC does not cover the flags. SeaweedFS used a TTL that the needle did not have, in a gRPC handler, where nothing recovers from a panic. A vacuum would also have dropped that needle as expired.

## Fix

Patches 0003 and 0004 let a needle expire only in a volume that has a TTL, and ours have none. So the copy is simply sound. A panic in a gRPC handler now fails only its call.

## Test

    go test ./internal/storage/store/repair -run TestOneFlippedFlagDoesNotKillItsServer

## Cost

None.

## Review

The fix held when each byte of a needle's header and trailer was damaged in turn, before reads, a vacuum and a restart. See [STO-11](STO-11.md).
