# NEW-801. An asynchronous write ignored `RWF_DSYNC` and `RWF_APPEND`

## How it showed

We tried 26 ways to sync a file, and looked at whether each answer was durable. 23 were, and `pwritev2` refused its two flags. `io_submit` with `RWF_DSYNC` succeeded, and its answer was not durable.

## Cause

gVisor takes the field `aio_rw_flags` for padding. So a write with `RWF_APPEND` also overwrote the file.

## Fix

Patch 0271 refuses such a write with `EOPNOTSUPP`, as an older Linux does, and as `pwritev2` already did. It allows `RWF_NOWAIT` and `RWF_HIPRI`, which change no data.

## Test

    go test ./internal/sandbox/gvisor -run TestSettingsDoWhatTheyDoOnLinux

## Cost

A program that needs those flags must open its file with `O_DSYNC` or `O_APPEND`.
