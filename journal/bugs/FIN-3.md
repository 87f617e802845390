# FIN-3. A rotten leftover of a deleted pack keeps raising `TorporPackLost`

## How it showed

A model that recorded clients found it, in [the last records](../last-record.md). One store server was restarted with rotten bits. For the next five minutes the nodes logged "every copy of a pack is damaged" 339 times.

It repeats if actors are deleted while a server is down, and that server returns with rot in their packs. `torpor_repair_hopeless_total` was 10, 18, 28 and 36, at steps of 20 s, and `torpor store check` passed.
With no deletion it stayed at 0. Nothing is lost.

## Cause

The server that missed the deletion has the only copy. A copy that fails its checksum is not named, so repair never asks whether the pack is dead. It keeps the copy, and counts it at each review.

## Fix

There is none yet, and none was built. Repair could take the name from the damaged copy's header, if that name has the copy's key, and delete the copy if the pack is dead.
That is a new proof for a deletion, and there was no time left to have it reviewed. To count no lone copy as lost would hide the loss of a live pack's last copy.

Until then, start that server on an empty disk, as [the runbook](../../docs/recovery.md#store-servers-fail) says of a failing one. That was not tried for this bug.

## Test

    go test ./internal/storage/store/repair -run TestARottenLeftoverOfADeletedPackIsNoLostPack

It is marked as a known bug.
