# HIS-4. After a reboot and a rewind, `lost` lacked requests that were open at the snapshot

## How it showed

A model that checked its record of clients' requests against the promises found it. Their repeats got 410, but `lost` had none of them, or only some.

## Cause

A rewind found the undone requests only by their epochs. A reboot leaves a request that it cuts in the epoch of its delivery.

## Fix

The rewind also takes those that the snapshot's own ledger has as undone. That holds for the ledgers of earlier releases too, which a later epoch at the reboot would not.

## Test

    go test ./test/backup -run TestARequestThatIsOpenAtASnapshot

## Cost

None beyond that of [KD-18](KD-18.md).
