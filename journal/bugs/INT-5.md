# INT-5. A small disk that had been grown once and then filled could never grow again

## How it showed

A model that tested memory and files found it. A disk of 256 MiB was grown to 384 MiB and filled. Each later growth failed its check, with `Block bitmap differences: +65538`.

## Cause

resize2fs 1.47.0 gives a file system of under three groups a backup of its superblock in the last group. At the next growth it frees that backup, and with it a block that a file uses.

## Fix

A growth first drops that backup, with `debugfs` and a repair by `e2fsck`, once a check has found nothing else to repair. To build volumes otherwise would not have mended those that exist.

## Test

    go test ./internal/sandbox/volume -run TestASmallVolumeGrowsEachTimeThatItIsFull

## Cost

The second growth of a small disk runs three more programs.
