# PBR-3. A container could not change a symlink of its image

## How it showed

Two models found it, which tried public bug reports and tested files. `RUN chown -R` failed at the first symlink in `node_modules`, and so did `mv` of a folder above one. It is also MEM-5.

## Cause

The copy of a symlink to an overlay's upper layer set its mode, which the volume refuses.

## Fix

Patch 0682 sets no mode on a symlink. Changes to an image's other types of file have not been compared with Linux.

## Test

    go test ./test -run KernelStories/symlinks_are_copied_up

It failed without the fix.

## Cost

None.
