# KB-4. One rotten bit in a node's spilled pages rolled an actor back

## How it showed

A model that read [NEW-133](NEW-133.md) listed it. Unsaved pages that did not fit in RAM went to a file, and any damage to that file ended the incarnation.

## Cause

Those pages had a checksum, and no other copy.

## Fix

The node keeps parity in RAM: for each 8 MiB of the file, the XOR of its rows of 64 KiB. A page that fails its checksum, or cannot be read, is made again from the other rows, checked, and written back.

| option | verdict |
|---|---|
| Write each page twice. | Pages spill most when the disk is nearly full, and this would halve their room. |
| Keep the parity on the disk. | Each small write would need a second read and write. |
| **Keep the parity in RAM.** | Chosen. The other two were only weighed. |

A disk that loses the whole file still costs a rollback, which is counted, as the loss of the whole node is. No fix is possible for that:
the pages spill because neither RAM nor the store can take them, and nobody has been told that they are saved.

## Test

    go test ./internal/storage/checkpoint/overlay -run TestSpilledPagesOutlastDamage

## Cost

A spilled page takes 32 more bytes of RAM, which is 8 MiB for each GiB. A page that takes a used slot first reads it.

## What is left

`TestDamageToTwoRowsOfSpilledPagesIsDetected` shows the least damage that parity cannot mend: the same page of two rows. More parity would only move that bound, and a second reading found no better.
Nothing confirmed is lost, and the rollback is counted, so it is F1 of the failure model.
