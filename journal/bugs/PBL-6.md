# PBL-6. The root was called `9p`, so tools did not take it for a disk

## How it showed

A model that tried public bug reports found it. Gradle did not watch the project's files, and `psutil.disk_partitions()` was empty.

## Cause

gVisor calls every file system of the host `9p`.

## Fix

Patch 0428 calls it ext4, which it is, in `statfs`, the tables of mounts and `/proc/filesystems`. `psutil` also wants a device, so that is `/dev/root`. There are still no counters of the disk.

## Test

    go test ./test/files -run Stories/root_is_a_disk

## Cost

None that is known. Gradle itself was not run again.
