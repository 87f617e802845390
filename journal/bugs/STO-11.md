# STO-11. Upkeep threw away the last copy of a pack

## How it showed

A vacuum dropped a last copy that had rotted only in a page that its actor no longer used. A retirement removed a server that was switched off and had the only copy of a pack.

## Cause

SeaweedFS's vacuum drops any needle that fails its CRC. `repair.Remaining` sees only the packs that some server which is up has.
Repair also erased a copy that was under a corrupt key, without looking for another.

## Fix

- With patch 0003 a vacuum copies each needle as it is, under the key that the index gives it. It drops only a row that points past the end of the file.
- Unless the server says that it is empty, `torpor store retire` reads every template, every head and the catalog from the servers that stay, and wants three good copies of each pack.
  `--accept-loss` skips that proof. `Remaining` alone cannot see such a pack, and objects only if the other servers hold nothing at all.
- Repair erases a copy under a corrupt key only if the pack is dead, or has a good copy.

## Test

    go test ./internal/storage/checkpoint -run TestAVacuumKeepsTheLastCopyOfAPackWhoseLivePagesAreSound
    go test ./internal/storage/store/seaweed -run TestAVacuumKeepsAPackWhoseNeedleHasAFlippedBit
    go test ./internal/storage/store/repair -run LastCopy
    go test ./cmd/torpor -run TestAServerThatIsDownWithTheLastCopyOfAHeadIsNotRetired

## Cost

To retire a server that is down takes as long as `torpor store check`, which reads the whole store. A pack of which every copy is too damaged to be named keeps its room, even after its actor is deleted.

## Review

The fix held. A second engineer damaged each of the 20 bytes before a pack, one byte in it and each of the 100 after it, in a volume each, and then vacuumed and restarted.
The pack's bytes stayed, whatever could be read before still could, its neighbour was whole, and the volume took puts.
The reproduction of the retirement is a weak test of the fix, since the other servers hold nothing there. The test in `cmd/torpor` covers the real case.
A pack whose every copy has some damage is kept now, and [NEW-121](NEW-121.md) pieces it together.
